# Both services include the pods that are not ready. Readiness means that the next node may stop,
# so the nodes that serve beside a failed one are not ready, and neither is any at a cold start.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "vrlog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "vrlog.nodeLabels" . | nindent 4 }}
  ports:
    - {name: kafka, port: 9092}
    - {name: peer, port: 9093}
    - {name: admin, port: 9094}
---
# For bootstrap.servers. Its address never changes.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vrlog.labels" . | nindent 4 }}
spec:
  publishNotReadyAddresses: true
  selector: {{- include "vrlog.nodeLabels" . | nindent 4 }}
  ports:
    - {name: kafka, port: 9092}
    - {name: admin, port: 9094}
