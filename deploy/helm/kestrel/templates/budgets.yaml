{{- range $role := list "ingest" "traffic" "query" "balancer" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "labels" (list $ $role) | nindent 6 }}
{{- end }}
