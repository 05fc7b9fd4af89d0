apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vrlog.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  # A pod that is not ready can be the last spare member of a group.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {{- include "vrlog.nodeLabels" . | nindent 6 }}
