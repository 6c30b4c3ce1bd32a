{{- range $role := list "ingest" "query" }}
---
# Members must find each other before they are ready, and the balancer has checks of its own.
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "labels" (list $ $role) | nindent 4 }}
  ports: [{name: http, port: 8470}]
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {service.kubernetes.io/topology-mode: Auto}
spec:
  type: {{ .Values.balancer.serviceType }}
  selector: {{- include "labels" (list . "balancer") | nindent 4 }}
  ports: [{name: http, port: 8480}]
