{{- if and .Values.agent.enabled (not .Values.voter.setup) }}
{{- if not (and .Values.agent.prefixes .Values.agent.containers) }}
{{- fail "agent.enabled needs agent.prefixes and agent.containers" }}
{{- end }}
{{- $component := list . "agent" }}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tidemark.metadata" $component | nindent 2 }}
spec:
  replicas: {{ .Values.agent.count }}
  selector:
    matchLabels: {{- include "tidemark.labels" $component | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "tidemark.labels" $component | nindent 8 }}
        tidemark/member-of: {{ quote .Values.cluster }}
    spec:
      {{- include "tidemark.podSettings" $component | nindent 6 }}
      initContainers:
        # It has no --deregister-on-stop, because the kubelet can stop a sidecar while its consumers run. The remover waits for the whole pod.
        - name: agent
          restartPolicy: Always
          {{- include "tidemark.containerSettings" $component | nindent 10 }}
          args:
            - agent
            - --name=$(POD_NAME).$(POD_UID)
            - {{ print "--endpoint=" (include "tidemark.readEndpoints" .) | quote }}
            - --listen=127.0.0.1:7470
            - --http-listen=127.0.0.1:7471
            - --monitor-listen=:7472
            - --data-dir=/var/lib/tidemark/agent
            {{- include "tidemark.commonArgs" . | nindent 12 }}
            {{- range .Values.agent.prefixes }}
            - {{ print "--prefix=" . | replace "$" "$$" | quote }}
            {{- end }}
            {{- range .Values.agent.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: monitor, containerPort: 7472}
          startupProbe: # The consumers start once the agent has its records.
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 1
            failureThreshold: 600
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {{ include "tidemark.tlsMount" . }}
      containers: {{- toYaml .Values.agent.containers | nindent 8 }}
      volumes:
        - {name: data, emptyDir: {}}
        - {{ include "tidemark.tlsVolume" $component }}
        {{- range .Values.agent.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
