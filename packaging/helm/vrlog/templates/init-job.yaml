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
          env:
            # Nodes 4 to 6 come first, because they know of the cluster after the seeds have lost
            # their volumes.
            {{- $ids := concat (untilStep 4 (int (add1 (min .Values.replicas 6))) 1) (list 1 2 3) }}
            - name: VRLOG_ADMIN
              value: {{ include "vrlog.addresses" (list . 9094 $ids) }}
            {{- include "vrlog.tlsVariables" . | nindent 12 }}
          volumeMounts: {{- include "vrlog.tlsMount" . | nindent 12 }}
      volumes: {{- include "vrlog.tlsVolume" . | nindent 8 }}
