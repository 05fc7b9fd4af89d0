apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vrlog.labels" . | nindent 4 }}
data:
  node.toml: |
    {{- include "vrlog.config" . | nindent 4 }}
