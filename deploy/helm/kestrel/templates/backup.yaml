{{- if .Values.backup.schedule }}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .Release.Name }}-backup
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "claim" (list . .Values.backup.disk) | nindent 2 }}
{{- $volume := dict "persistentVolumeClaim" (dict "claimName" (print .Release.Name "-backup")) }}
{{- $words := list "backup" "--out=/data/backup" "--timeout=600" "--url" (include "ingestUrls" .) }}
{{- $pod := include "command" (list . "backup" $volume $words) }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .Release.Name }}-backup
spec:
  schedule: {{ quote .Values.backup.schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      template: {{- $pod | nindent 8 }}
{{- end }}
