# It is no hook: `helm install --wait` runs those only once the pods are ready, which needs this job.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init-{{ .Release.Revision }}
  labels: {{- include "vrlog.labels" . | nindent 4 }}
spec:
  ttlSecondsAfterFinished: 3600
  template:
    metadata:
      labels: {{- include "vrlog.labels" . | nindent 8 }}
    spec:
      restartPolicy: OnFailure
      {{- include "vrlog.podSettings" . | nindent 6 }}
      containers:
        - name: init
          {{- include "vrlog.image" . | nindent 10 }}
          {{- include "vrlog.containerSecurity" . | nindent 10 }}
          command: [vrlog, cluster, init, --if-needed, --timeout=30m]
          env: {{- include "vrlog.adminVariables" . | nindent 12 }}
          volumeMounts: {{- include "vrlog.tlsMount" . | nindent 12 }}
      volumes: {{- include "vrlog.tlsVolume" . | nindent 8 }}
