{{- $ports := dict
  "cosigner" (dict "cosigner" 7400 "admin" 7500)
  "node" (dict "peers" 7100 "api" 7200 "admin" 7300)
  "gateway" (dict "callers" 7600 "admin" 7700) }}
{{- range $part := list "cosigner" "node" "gateway" }}
{{- $own := dict "root" $ "part" $part }}
{{- $values := get $.Values $part }}
{{- $isGateway := eq $part "gateway" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "epochal.metadata" $own | nindent 2 }}
spec:
  serviceName: {{ $.Release.Name }}-{{ $part }}
  # There is one node and one cosigner, whatever the values say.
  replicas: {{ ternary $.Values.gateway.replicas 1 $isGateway }}
  podManagementPolicy: Parallel
  # An upgrade leaves the validator's restart to its operator.
  updateStrategy: {type: {{ ternary "RollingUpdate" "OnDelete" $isGateway }}}
  selector:
    matchLabels:
      {{- include "epochal.selector" $own | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "epochal.selector" $own | nindent 8 }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: {{ dig $part "admin" 0 $ports | quote }}
        {{- if eq $part "cosigner" }}
        backup.velero.io/backup-volumes-excludes: home
        {{- end }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        {{- if $isGateway }}
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: {{ $.Values.apartBy }}
                labelSelector:
                  matchLabels:
                    {{- include "epochal.selector" $own | nindent 20 }}
        {{- else }}
        # A host that lacks the label would count as apart from every other.
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: {{ $.Values.apartBy }}, operator: Exists}]
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $.Values.apartBy }}
              labelSelector:
                matchLabels:
                  {{- include "epochal.selector" (dict "root" $ "part" (ternary "cosigner" "node" (eq $part "node"))) | nindent 18 }}
        {{- end }}
      containers:
        - name: {{ $part }}
          image: {{ $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}
          args: [bank, run, {{ $part }}]
          env: {{ prepend ($values.env | default list) (dict "name" "EPOCHAL_BANK" "value" "/etc/epochal/bank.toml") | toJson }}
          ports:
            {{- range $name, $port := get $ports $part }}
            - {name: {{ $name }}, containerPort: {{ $port }}}
            {{- end }}
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # A part opens its ports only once it has its papers, which can take weeks.
          startupProbe:
            httpGet: {path: /live, port: admin}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 1000000
          livenessProbe:
            httpGet: {path: /live, port: admin}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: {{ ternary "/health" "/ready" $isGateway }}, port: admin}
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - {name: home, mountPath: /var/lib/epochal}
            - {name: bank, mountPath: /etc/epochal, readOnly: true}
            - {name: papers, mountPath: /etc/epochal/papers, readOnly: true}
            {{- if $isGateway }}
            - {name: keys, mountPath: /etc/epochal/keys, readOnly: true}
            {{- end }}
      volumes:
        - name: bank
          configMap: {name: {{ $.Release.Name }}-bank}
        - name: papers
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}-papers, optional: true}
              {{- if eq $part "node" }}
              - secret: {name: {{ $.Release.Name }}-pairing, optional: true}
              {{- end }}
        {{- if $isGateway }}
        - name: keys
          secret: {secretName: {{ $.Release.Name }}-keys, defaultMode: 0440}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: home
        {{- if eq $part "cosigner" }}
        labels: {velero.io/exclude-from-backup: "true"}
        {{- end }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storage.class }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage.size }}}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "epochal.metadata" $own | nindent 2 }}
  annotations: {{ dig "service" "annotations" dict $values | toJson }}
spec:
  type: {{ dig "service" "type" "ClusterIP" $values }}
  # A node that is not ready must still hear its peers and its cosigner, or it never would be.
  publishNotReadyAddresses: {{ not $isGateway }}
  selector:
    {{- include "epochal.selector" $own | nindent 4 }}
  ports:
    {{- range $name, $port := omit (get $ports $part) "admin" }}
    - {name: {{ $name }}, port: {{ $port }}, targetPort: {{ $name }}}
    {{- end }}
{{- if or $isGateway $.Values.blockDrains }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "epochal.metadata" $own | nindent 2 }}
spec:
  maxUnavailable: {{ ternary 1 0 $isGateway }}
  selector:
    matchLabels:
      {{- include "epochal.selector" $own | nindent 6 }}
{{- end }}
{{- end }}
