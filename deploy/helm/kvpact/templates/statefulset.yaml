{{- if not (or (int .Values.disks.count) .Values.memory.storageClass) }}
{{- fail "a node needs a volume that outlasts its pod: set disks.count or memory.storageClass" }}
{{- end }}
{{- $disks := until (int .Values.disks.count) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "kvpact.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name | quote }}
  replicas: {{ .Values.replicas }}
  # While etcd is down, a starting node needs most of the others.
  podManagementPolicy: Parallel
  minReadySeconds: {{ .Values.minReadySeconds }}
  # Kubernetes cannot tell whether a drain has ended, so the hook deletes the claims.
  persistentVolumeClaimRetentionPolicy: {whenScaled: Retain, whenDeleted: Retain}
  selector:
    matchLabels: {{- include "kvpact.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "kvpact.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      serviceAccountName: {{ .Release.Name | quote }}
      automountServiceAccountToken: false
      # A Service named kvpact would set variables that begin with KVPACT_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ int .Values.drainSeconds }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity: {{ toJson .Values.affinity }}
      {{- if .Values.rackLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.rackLabel | quote }}
          maxSkew: 1
          # Or a rack that is lost or full would stop the others from growing.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "kvpact.labels" . | nindent 14 }}
      initContainers:
        - name: rack
          {{- include "kvpact.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - kvpact pod rack {{ include "kvpact.api" . }} "$MACHINE" "$LABEL" >/srv/notes/rack
          env:
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: LABEL, value: {{ .Values.rackLabel | quote }}}
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: account, mountPath: /srv/account, readOnly: true}
            - {name: notes, mountPath: /srv/notes}
      {{- end }}
      containers:
        - name: store
          {{- include "kvpact.container" . | nindent 10 }}
          {{- if .Values.rackLabel }}
          command: [sh, -c, 'read -r rack </srv/notes/rack && exec kvpact store --rack="$rack" "$@"', sh]
          {{- else }}
          command: [kvpact, store]
          {{- end }}
          args:
            - --listen=$(POD_IP):7400
            - --metrics=$(POD_IP):9400
            - --join=$(STORE)
            - --capacity={{ .Values.memory.capacity }}
            - --data-dir=/srv/memory/kvpact
            {{- range $disks }}
            - --disk=/srv/disk-{{ . }}/kvpact
            {{- end }}
            {{- if $disks }}
            - --disk-capacity={{ .Values.disks.capacity }}
            {{- with .Values.disks.writes }}
            - --disk-writes={{ . }}
            {{- end }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: STORE, value: {{ required "set store to etcd://HOST:PORT,.../NAME" .Values.store | quote }}}
            - {name: XDG_CACHE_HOME, value: /srv/notes}
            {{- range list "KVPACT_SECRET" "KVPACT_OLD_SECRET" "KVPACT_ETCD_USER" "KVPACT_ETCD_PASSWORD" }}
            - name: {{ . }}
              valueFrom:
                secretKeyRef:
                  name: {{ $.Values.secret.existing | default $.Release.Name | quote }}
                  key: {{ . }}
                  optional: {{ ne . "KVPACT_SECRET" }}
            {{- end }}
            {{- if .Values.trustedNetwork }}
            - {name: KVPACT_TRUSTED_NETWORK, value: "1"}
            {{- end }}
            {{- if .Values.etcdTls.secret }}
            - {name: KVPACT_ETCD_CACERT, value: /srv/etcd/ca.crt}
            {{- if .Values.etcdTls.clientCertificate }}
            - {name: KVPACT_ETCD_CERT, value: /srv/etcd/tls.crt}
            - {name: KVPACT_ETCD_KEY, value: /srv/etcd/tls.key}
            {{- end }}
            {{- end }}
          ports:
            - {name: store, containerPort: 7400}
            - {name: metrics, containerPort: 9400}
          # A large node takes minutes to open its memory, and answers no probe until then.
          startupProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 2
            failureThreshold: 900
            terminationGracePeriodSeconds: 30
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            # A stuck node does not act on SIGTERM, and must not be given the time of a drain.
            terminationGracePeriodSeconds: 30
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - kvpact pod leave {{ include "kvpact.api" . }} --store "$STORE" --volumes "{{ include "kvpact.volumes" . }}" {{ .Release.Namespace }} "$POD" "$POD_IP:7400"
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: account, mountPath: /srv/account, readOnly: true}
            - {name: notes, mountPath: /srv/notes}
            - {name: memory, mountPath: /srv/memory}
            {{- range $disks }}
            - {name: disk-{{ . }}, mountPath: /srv/disk-{{ . }}}
            {{- end }}
            {{- if .Values.etcdTls.secret }}
            - {name: etcd, mountPath: /srv/etcd, readOnly: true}
            {{- end }}
      volumes:
        - name: account
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
        - {name: notes, emptyDir: {}}
        {{- if not .Values.memory.storageClass }}
        - {name: memory, emptyDir: {medium: Memory, sizeLimit: {{ .Values.memory.size | quote }}}}
        {{- end }}
        {{- with .Values.etcdTls.secret }}
        - {name: etcd, secret: {secretName: {{ . | quote }}}}
        {{- end }}
  volumeClaimTemplates:
    {{- if .Values.memory.storageClass }}
    - metadata: {name: memory}
      spec: {{- include "kvpact.claim" .Values.memory | nindent 8 }}
    {{- end }}
    {{- range $disks }}
    - metadata: {name: disk-{{ . }}}
      spec: {{- include "kvpact.claim" $.Values.disks | nindent 8 }}
    {{- end }}
