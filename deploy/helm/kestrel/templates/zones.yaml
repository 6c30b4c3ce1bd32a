{{- range $index, $zone := .Values.zones }}
{{- range $role := list "traffic" "query" }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $role }}-{{ $index }}
spec:
  {{- if eq $role "traffic" }}
  replicas: {{ $.Values.traffic.perZone }}
  {{- end }}
  strategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  selector:
    matchLabels: {{- include "labels" (list $ $role) | nindent 6 }}
      kestrel/zone: {{ quote $zone }}
  template: {{- include "node" (list $ $role $zone) | nindent 4 }}
{{- end }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $.Release.Name }}-query-{{ $index }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $.Release.Name }}-query-{{ $index }}}
  minReplicas: {{ $.Values.query.leastPerZone }}
  maxReplicas: {{ $.Values.query.mostPerZone }}
  metrics:
    - type: Pods
      pods:
        metric: {name: kestrel_busy_share}
        target: {type: AverageValue, averageValue: {{ quote $.Values.query.busyShare }}}
{{- end }}
