{{- $scheme := ternary "HTTP" "HTTPS" (empty .Values.tls.secretName) }}
{{- $host := printf "$(POD_NAME).%s" (include "vrlog.domain" .) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vrlog.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.replicas }}
  ordinals: {start: 1}
  # No pod is ready by itself, so OrderedReady would never start the second one.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "vrlog.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "vrlog.nodeLabels" . | nindent 8 }}
      annotations:
        checksum/config: {{ include "vrlog.config" . | sha256sum }}
    spec:
      {{- include "vrlog.podSettings" . | nindent 6 }}
      terminationGracePeriodSeconds: {{ add .Values.drainTimeoutSeconds 60 }}
      topologySpreadConstraints:
        {{- if eq .Values.rack "zone" }}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "vrlog.nodeLabels" . | nindent 14 }}
        {{- end }}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "ScheduleAnyway" "DoNotSchedule" (eq .Values.rack "zone") }}
          labelSelector:
            matchLabels: {{- include "vrlog.nodeLabels" . | nindent 14 }}
      {{- if .Values.witnessHostPath }}
      initContainers:
        # The kubelet creates a hostPath for root, and fsGroup does not apply to it.
        - name: witness-owner
          {{- include "vrlog.image" . | nindent 10 }}
          command: [chown, "10001:10001", /run/vrlog]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          volumeMounts:
            - {name: witness, mountPath: /run/vrlog, subPathExpr: $(POD_NAME)}
      {{- end }}
      containers:
        - name: vrlog
          {{- include "vrlog.image" . | nindent 10 }}
          {{- include "vrlog.containerSecurity" . | nindent 10 }}
          command:
            - vrlog
            - node
            - start
            - --config=/etc/vrlog/node.toml
            - --rack=$(RACK)
            - --kafka-advertised-address={{ $host }}:9092
            - --peer-advertised-address={{ $host }}:9093
            - --admin-advertised-address={{ $host }}:9094
            {{- if .Values.tls.secretName }}
            - --tls-certificate-file=/etc/vrlog-tls/node-$(VRLOG_NODE_ID).crt
            - --tls-key-file=/etc/vrlog-tls/node-$(VRLOG_NODE_ID).key
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: VRLOG_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: RACK
              {{- if eq .Values.rack "zone" }}
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
              {{- else }}
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
              {{- end }}
            - {name: VRLOG_WITNESS_DIRECTORY, value: /run/vrlog/witness}
            # It must not depend on `replicas`, whose change would then replace every pod.
            - name: VRLOG_ADMIN
              value: {{ $host }}:9094,{{ include "vrlog.addresses" (list . 9094 (list 1 2 3)) }}
            {{- include "vrlog.tlsVariables" . | nindent 12 }}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: peer, containerPort: 9093}
            - {name: admin, containerPort: 9094}
          livenessProbe:
            httpGet: {path: /health/live, port: admin, scheme: {{ $scheme }}}
            timeoutSeconds: 10
            failureThreshold: 6
            terminationGracePeriodSeconds: 30
          readinessProbe:
            httpGet: {path: /health/ready, port: admin, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 1
          lifecycle:
            # A rolling update and `kubectl delete` ignore the disruption budget. The restart permit
            # keeps them from stopping a second member of a group.
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - exec vrlog node drain "$VRLOG_NODE_ID" --timeout={{ int .Values.drainTimeoutSeconds }}s
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/vrlog/data}
            - {name: config, mountPath: /etc/vrlog, readOnly: true}
            - {name: witness, mountPath: /run/vrlog, subPathExpr: $(POD_NAME)}
            {{- include "vrlog.tlsMount" . | nindent 12 }}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        - name: witness
          {{- if .Values.witnessHostPath }}
          hostPath: {path: "{{ .Values.witnessHostPath }}/{{ .Release.Namespace }}", type: DirectoryOrCreate}
          {{- else }}
          emptyDir: {medium: Memory}
          {{- end }}
        {{- include "vrlog.tlsVolume" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size | quote }}}
