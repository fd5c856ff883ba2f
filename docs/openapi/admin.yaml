openapi: 3.1.0
info:
  title: Hearthline admin API
  version: v1
  description: |
    The admin port of a router, which the dashboard and the `hearthline` commands call.

    A path under `/usage` needs a token with the scope `usage` or `all`. A POST elsewhere needs
    `all`, except under `/registry`, where each change names its scope. Any token may make the other
    calls. With the header `Hearthline-Metro`, a router of another metro answers 421.

    The port refuses cross-origin requests, and on loopback any `Host` that is not a loopback name.
    Beyond loopback it requires TLS. The docstrings in `router/admin/schema.py` explain the fields.
servers:
  - url: http://127.0.0.1:8500
    description: The first router of `hearthline up`.
security:
  - AdminToken: []

paths:
  /:
    get:
      operationId: getDashboard
      summary: Serve the dashboard.
      security: []
      responses:
        "200":
          description: Success.
          content:
            text/html: {}
        default: {$ref: "#/components/responses/Error"}
  /dashboard.css:
    get:
      operationId: getDashboardStyle
      summary: Serve the dashboard's style sheet.
      security: []
      responses:
        "200":
          description: Success.
          content:
            text/css: {}
        default: {$ref: "#/components/responses/Error"}
  /dashboard.js:
    get:
      operationId: getDashboardScript
      summary: Serve the dashboard's script.
      security: []
      responses:
        "200":
          description: Success.
          content:
            text/javascript: {}
        default: {$ref: "#/components/responses/Error"}
  /status:
    get:
      operationId: getStatus
      summary: Describe this router's readiness. On loopback it needs no token.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Readiness"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Export Prometheus metrics. On loopback it needs no token.
      responses:
        "200":
          description: Success.
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Error"}
  /overview:
    get:
      operationId: getOverview
      summary: Describe this router, with its counts since it started.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Overview"}
        default: {$ref: "#/components/responses/Error"}
  /metro:
    get:
      operationId: getMetro
      summary: Describe this metro's routers, homes, journal and traffic.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MetroView"}
        default: {$ref: "#/components/responses/Error"}
  /fleet:
    get:
      operationId: getFleet
      summary: Describe every metro that this router knows.
      parameters:
        - name: metro
          in: query
          description: Select one metro. The default is all of them.
          schema: {type: string}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FleetView"}
        default: {$ref: "#/components/responses/Error"}
  /clean-history:
    get:
      operationId: getCleanHistory
      summary: List the clean share of each hour, newest first.
      parameters:
        - name: metro
          in: query
          description: Select one metro. The default is all of them.
          schema: {type: string}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CleanHistory"}
        default: {$ref: "#/components/responses/Error"}
  /homes:
    get:
      operationId: searchHomes
      summary: Find up to 50 homes, with those that need attention first.
      parameters:
        - name: metro
          in: query
          description: Select one metro. The default is all of them.
          schema: {type: string}
        - name: search
          in: query
          description: Words from a home's row on the dashboard.
          schema: {type: string, maxLength: 200}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HomePage"}
        default: {$ref: "#/components/responses/Error"}
  /home-ranking:
    get:
      operationId: rankHomes
      summary: List this metro's homes, worst first.
      parameters:
        - {name: sort, in: query, schema: {enum: [missed, first-token, rtt], default: missed}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 20}}
        - name: window_s
          in: query
          description: The period that the figures cover.
          schema: {type: number, exclusiveMinimum: 0}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/RankedHome"}}
        default: {$ref: "#/components/responses/Error"}
  /homes/{node_id}:
    get:
      operationId: getHome
      summary: Describe one home, its GPUs and their recent hours.
      parameters:
        - {name: node_id, in: path, required: true, schema: {type: string}}
        - {name: hours, in: query, schema: {type: integer, minimum: 0, maximum: 168, default: 24}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HomeDetails"}
        default: {$ref: "#/components/responses/Error"}
  /homes/{node_id}/logs:
    get:
      operationId: getHomeLogs
      summary: Read a linked home's newest log records. It needs the scope `homes`.
      parameters:
        - {name: node_id, in: path, required: true, schema: {type: string}}
        - {name: max_age_s, in: query, schema: {type: number, exclusiveMinimum: 0, default: 86400}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/LogRecord"}}
        default: {$ref: "#/components/responses/Error"}
  /routers/forget:
    post:
      operationId: forgetRouter
      summary: Stop expecting a router that has crashed. The reply says whether it was expected.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RouterRemoval"}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /requests/{request_id}:
    get:
      operationId: getRequestHistory
      summary: Describe a request's attempts and timing, without any of its text.
      parameters:
        - {name: request_id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RequestHistory"}
        default: {$ref: "#/components/responses/Error"}
  /models:
    get:
      operationId: listModels
      summary: List the catalogue, or without one the models that the homes serve.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ModelList"}
        default: {$ref: "#/components/responses/Error"}
  /quarantines:
    get:
      operationId: listQuarantines
      summary: List the homes that have failed an audit, by ID.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: object, additionalProperties: {$ref: "#/components/schemas/Quarantine"}}
        default: {$ref: "#/components/responses/Error"}
  /authority:
    get:
      operationId: getAuthority
      summary: Return the certificates of the fleet's authority, as PEM.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /trust-lists:
    get:
      operationId: listTrustLists
      summary: List the signed trust lists of the fleet and of this metro's journal.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: array, items: {type: string, contentEncoding: base64}}
        default: {$ref: "#/components/responses/Error"}
  /forwarding:
    get:
      operationId: getForwarding
      summary: Return the forwarding table, and what this metro still stores.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ForwardingState"}
        default: {$ref: "#/components/responses/Error"}
  /registry:
    get:
      operationId: listTenants
      summary: List tenants and their valid keys.
      parameters:
        - name: after
          in: query
          description: The `next` of the previous page.
          schema: {type: string}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TenantPage"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: applyChanges
      summary: Sign and append one change, or up to 1,000. Each needs the scope of its kind.
      requestBody:
        required: true
        content:
          application/json:
            schema: {oneOf: [{$ref: "#/components/schemas/OperatorChange"}, {type: array, items: {$ref: "#/components/schemas/OperatorChange"}}]}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LogHead"}
        default: {$ref: "#/components/responses/Error"}
  /registry/head:
    get:
      operationId: getRegistryHead
      summary: Return the end of the registry's log.
      parameters:
        - name: number
          in: query
          description: Answer once the whole metro has this many entries.
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LogHead"}
        default: {$ref: "#/components/responses/Error"}
  /registry/entries:
    post:
      operationId: appendEntry
      summary: Append an entry that the caller has signed. 412 means that another came first.
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LogHead"}
        default: {$ref: "#/components/responses/Error"}
  /registry/revocations:
    post:
      operationId: revokeKeyInMetro
      summary: Revoke an API key in this metro without the object store. The log gets it later.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RevokeKey"}
          application/octet-stream: {}
      responses:
        "200":
          description: Every router of the metro refuses the key.
        default: {$ref: "#/components/responses/Error"}
  /registry/tables/{kind}:
    get:
      operationId: listRegistryRows
      summary: List the rows of one table. The 404 for an unknown `kind` names the tables.
      parameters:
        - {name: kind, in: path, required: true, schema: {type: string}}
        - name: after
          in: query
          description: The `next` of the previous page.
          schema: {type: string}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: object, required: [rows], properties: {rows: {type: object}, next: {type: [string, "null"]}}}
        default: {$ref: "#/components/responses/Error"}
  /log-mirror:
    get:
      operationId: describeMirror
      summary: Update this router's copy of the registry's log, and return its length.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MirrorRange"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restoreEntries
      summary: Restore entries that the object store lacks from this router's copy.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MirrorRange"}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MirrorRange"}
        default: {$ref: "#/components/responses/Error"}
  /log-mirror/position:
    post:
      operationId: leaveFork
      summary: Make this router follow the store's log, which has this position.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Position"}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LostChanges"}
        default: {$ref: "#/components/responses/Error"}
  /usage:
    get:
      operationId: listUsage
      summary: Read usage records. An acknowledged cursor gets 410, and another log's gets 409.
      parameters:
        - name: cursor
          in: query
          description: The `next_cursor` of the previous page.
          schema: {type: integer, minimum: 0}
        - name: journal_id
          in: query
          description: The `journal_id` of the page that gave the cursor.
          schema: {type: string}
        - name: limit
          in: query
          description: The page ends with the first read that reaches this count.
          schema: {type: integer, minimum: 1, maximum: 30000, default: 1}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/UsagePage"}
        default: {$ref: "#/components/responses/Error"}
  /usage/acknowledge:
    post:
      operationId: acknowledgeUsage
      summary: Confirm that the records before a cursor are stored elsewhere.
      parameters:
        - name: journal_id
          in: query
          description: The `journal_id` of the page that gave the cursor.
          schema: {type: string}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Acknowledgement"}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: "null"}
        default: {$ref: "#/components/responses/Error"}
  /usage/totals:
    get:
      operationId: listUsageTotals
      summary: Sum the usage of a period.
      parameters:
        - name: cursor
          in: query
          description: The `next_cursor` of the previous page.
          schema: {type: integer, minimum: 0}
        - name: start_hour
          in: query
          description: Hours count from the Unix epoch.
          schema: {type: integer, default: 0}
        - name: end_hour
          in: query
          description: It is exclusive.
          schema: {type: integer}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TotalsPage"}
        default: {$ref: "#/components/responses/Error"}
  /usage/payouts:
    get:
      operationId: reportPayouts
      summary: Compute the pay of this metro's homes.
      parameters:
        - name: month
          in: query
          description: The default is the current month.
          schema: {type: string, examples: [2027-01]}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PayoutReport"}
        default: {$ref: "#/components/responses/Error"}
  /payout-rates:
    get:
      operationId: getPayoutRates
      summary: Return the terms by which homes are paid.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Schedule"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changePayoutRates
      summary: Change the terms by which homes are paid.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TermsChange"}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Schedule"}
        default: {$ref: "#/components/responses/Error"}
  /rollouts/state:
    get:
      operationId: getRolloutState
      summary: Return the fleet's signed plan, and whether its rollout is paused.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FleetState"}
        default: {$ref: "#/components/responses/Error"}
  /rollouts/progress:
    get:
      operationId: getRolloutProgress
      summary: Return this metro's progress in the rollout.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MetroStatus"}
        default: {$ref: "#/components/responses/Error"}
  /rollouts/plan:
    post:
      operationId: replacePlan
      summary: Replace the signed plan. 409 means that another command has changed it.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/PlanUpdate"}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FleetState"}
        default: {$ref: "#/components/responses/Error"}
  /rollouts/pause:
    post:
      operationId: setRolloutPause
      summary: Pause or resume the rollout.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/PauseRequest"}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FleetState"}
        default: {$ref: "#/components/responses/Error"}
  /rollouts/chunks:
    post:
      operationId: storeChunk
      summary: Store one chunk of a release or a model, and return its digest.
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    AdminToken: {type: http, scheme: bearer}
  responses:
    Error:
      description: The cause of the error, as plain text.
      content:
        text/plain: {}
  # scripts/generate-admin-schemas writes the rest of this file from the server's types.
  schemas:
    AbandonedAttempt:
      type: object
      properties:
        attempt: {type: integer}
        node_id:
          anyOf:
          - {type: string}
          - {type: 'null'}
        abandoned_at: {type: number}
        cause: {type: string}
        token_count:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
      required: [attempt, node_id, abandoned_at, cause]
    Acknowledgement:
      type: object
      properties:
        cursor: {type: integer, minimum: 0, exclusiveMaximum: 10000000000000000}
      required: [cursor]
      additionalProperties: false
    AddKey:
      type: object
      properties:
        type:
          enum: [AddKey]
        tenant: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
        key_hash: {type: string, pattern: '^(?!e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855(?#the
            hash of an empty secret))[0-9a-f]{64}$'}
        revokes_others: {type: boolean, default: false}
        issued_at:
          anyOf:
          - {type: number, exclusiveMinimum: 0, maximum: 10000000000.0}
          - {type: 'null'}
          default: null
        public_key: {type: string, pattern: '^([0-9a-f]{64})?$', default: ''}
        is_admin: {type: boolean, default: false}
      required: [type, tenant, key_hash]
      additionalProperties: false
    AddToken:
      type: object
      properties:
        type:
          enum: [AddToken]
        node_id: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
        token_hash: {type: string, pattern: '^(?!e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855(?#the
            hash of an empty secret))[0-9a-f]{64}$'}
        lifetime_s: {type: number, exclusiveMinimum: 0, maximum: 7776000}
        metro:
          anyOf:
          - {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
          - {type: 'null'}
          default: null
      required: [type, node_id, token_hash, lifetime_s]
      additionalProperties: false
    ApiKey:
      type: object
      properties:
        tenant: {type: string}
        created_at: {type: number, default: 0.0}
        public_key: {type: string, contentEncoding: base64, default: ''}
        project_id: {type: string, default: ''}
        expires_at: {type: number, default: 0.0}
        is_admin: {type: boolean, default: false}
        details:
          anyOf:
          - {$ref: '#/components/schemas/KeyDetails'}
          - {type: 'null'}
          default: null
        replaced_ids:
          type: array
          items: {type: string}
          default: []
        successor_hash: {type: string, default: ''}
        rotated_at: {type: number, default: 0.0}
      required: [tenant]
    Canary:
      type: object
      properties:
        prompt: {type: string, maxLength: 20000, minLength: 1}
        answers:
          type: array
          items: {type: string, maxLength: 1000, pattern: \S}
          maxItems: 32
          default: []
        pattern: {type: string, maxLength: 1000, default: ''}
        prompt_tokens:
          anyOf:
          - {type: integer, minimum: 1}
          - {type: 'null'}
          default: null
      required: [prompt]
    CleanHistory:
      type: object
      properties:
        last_hour: {type: integer}
        hours:
          type: array
          items: {$ref: '#/components/schemas/CleanShare'}
        last_day: {$ref: '#/components/schemas/CleanShare'}
        last_30_days: {$ref: '#/components/schemas/CleanShare'}
        unreachable_metros:
          type: array
          items: {type: string}
      required: [last_hour, hours, last_day, last_30_days, unreachable_metros]
    CleanShare:
      type: object
      properties:
        stream_count: {type: number, default: 0.0}
        share:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        miss_shares:
          type: object
          additionalProperties: {type: number}
          default: {}
      required: []
    Counts:
      type: array
      prefixItems:
      - {type: integer, default: 0}
      - {type: integer, default: 0}
      minItems: 0
      maxItems: 2
    CreateTenant:
      type: object
      properties:
        type:
          enum: [CreateTenant]
        name: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
        weight:
          anyOf:
          - {type: number, minimum: 0.001, maximum: 1000000.0}
          - {type: 'null'}
          default: null
        requests_per_s:
          anyOf:
          - {type: number, minimum: 0, maximum: 1000000000.0}
          - {type: 'null'}
          default: null
        retention_s:
          anyOf:
          - {type: number, minimum: 0, maximum: 1000000000.0}
          - {type: 'null'}
          default: null
        tokens_per_minute:
          anyOf:
          - {type: integer, minimum: 0, exclusiveMaximum: 1000000000000}
          - {type: 'null'}
          default: null
        spend_limit_cents:
          anyOf:
          - {type: integer, minimum: 0, maximum: 100000000000}
          - {type: 'null'}
          default: null
      required: [type, name]
      additionalProperties: false
    DeleteTenant:
      type: object
      properties:
        type:
          enum: [DeleteTenant]
        name: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
      required: [type, name]
      additionalProperties: false
    DrainHome:
      type: object
      properties:
        type:
          enum: [DrainHome]
        node_id: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
        is_drained: {type: boolean}
      required: [type, node_id, is_drained]
      additionalProperties: false
    EarlierFailure:
      type: object
      properties:
        number: {type: integer}
        reason: {type: string}
      required: [number, reason]
    FleetState:
      type: object
      properties:
        plan:
          anyOf:
          - {$ref: '#/components/schemas/SignedPlan'}
          - {type: 'null'}
          default: null
        paused_number: {type: integer, default: 0}
        stopped_number: {type: integer, default: 0}
        stop_reason: {type: string, default: ''}
        resume_count: {type: integer, default: 0}
      required: []
    FleetView:
      type: object
      properties:
        metros:
          type: array
          items: {$ref: '#/components/schemas/MetroView'}
        homes: {$ref: '#/components/schemas/HomeTotals'}
        traffic:
          anyOf:
          - {$ref: '#/components/schemas/Traffic'}
          - {type: 'null'}
        rates:
          type: object
          additionalProperties: {type: number}
        history:
          type: array
          items:
            anyOf:
            - {$ref: '#/components/schemas/Traffic'}
            - {type: 'null'}
        history_interval_s: {type: number}
        flex_request_count: {type: integer, default: 0}
        batch_line_count: {type: integer, default: 0}
      required: [metros, homes, traffic, rates, history, history_interval_s]
    ForwardingState:
      type: object
      properties:
        routing:
          anyOf:
          - {$ref: '#/components/schemas/Routing'}
          - {type: 'null'}
        unsettled_metros:
          type: array
          items: {type: string}
        has_requests: {type: boolean}
        has_conversations: {type: boolean, default: false}
      required: [routing, unsettled_metros, has_requests]
    GpuDetails:
      type: object
      properties:
        model: {type: string}
        model_version: {type: string}
        context_tokens: {type: integer}
        slots: {type: integer}
        allowed_slots: {type: integer}
        used_slots: {type: integer}
        flex_slots: {type: integer}
        active_watts: {type: integer}
        prefill_tokens_per_s: {type: integer}
        decode_tokens_per_s: {type: integer}
      required: [model, model_version, context_tokens, slots, allowed_slots, used_slots, flex_slots, active_watts,
        prefill_tokens_per_s, decode_tokens_per_s]
    GpuHourView:
      type: object
      properties:
        started_at: {type: integer}
        gpu_index: {type: integer}
        prompt_tokens: {type: integer}
        completion_tokens: {type: integer}
        busy_s: {type: number}
        available_s: {type: number}
        paid_available_s: {type: number}
        energy_wh: {type: number}
        attempts: {type: integer}
        missed: {type: integer}
        reclaimed: {type: integer}
      required: [started_at, gpu_index, prompt_tokens, completion_tokens, busy_s, available_s, paid_available_s,
        energy_wh, attempts, missed, reclaimed]
    Home:
      type: object
      properties:
        node_id: {type: string}
        metro: {type: string}
        state: {type: string}
        slots: {type: integer, default: 0}
        allowed_slots: {type: integer, default: 0}
        used_slots: {type: integer, default: 0}
        rtt_ms:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        reason: {type: string, default: ''}
        release: {type: string, default: ''}
        flex_slots: {type: integer, default: 0}
        profile:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
      required: [node_id, metro, state]
    HomeDetails:
      type: object
      properties:
        home: {$ref: '#/components/schemas/Home'}
        figures: {$ref: '#/components/schemas/HomeStatistics'}
        gpus:
          type: array
          items: {$ref: '#/components/schemas/GpuDetails'}
        hours:
          type: array
          items: {$ref: '#/components/schemas/GpuHourView'}
          default: []
        ledger_error: {type: string, default: ''}
      required: [home, figures, gpus]
    HomePage:
      type: object
      properties:
        homes:
          type: array
          items: {$ref: '#/components/schemas/Home'}
        match_count: {type: integer}
        unreachable_metros:
          type: array
          items: {type: string}
          default: []
      required: [homes, match_count]
    HomeResult:
      type: object
      properties:
        state:
          enum: [failed, passed, pending, skipped]
          default: pending
        baseline:
          type: object
          additionalProperties: {$ref: '#/components/schemas/Speed'}
          default: {}
        earlier_counts:
          $ref: '#/components/schemas/Counts'
          default: [0, 0]
        reason: {type: string, default: ''}
        earlier_refusals:
          $ref: '#/components/schemas/Counts'
          default: [0, 0]
      required: []
    HomeStatistics:
      type: object
      properties:
        attempts: {type: integer, default: 0}
        completed: {type: integer, default: 0}
        late: {type: integer, default: 0}
        missed: {type: integer, default: 0}
        lost:
          anyOf:
          - type: object
            additionalProperties: {type: integer}
          - {type: 'null'}
          default: null
        started: {type: integer, default: 0}
        first_token_ms: {type: integer, default: 0}
        decode_ms: {type: integer, default: 0}
        output_tokens: {type: integer, default: 0}
      required: []
    HomeTotals:
      type: object
      properties:
        states:
          type: object
          additionalProperties: {type: integer}
          default: {}
        releases:
          type: object
          additionalProperties: {type: integer}
          default: {}
        slots:
          type: object
          additionalProperties: {type: integer}
          default: {}
      required: []
    JournalUsage:
      type: object
      properties:
        used_bytes: {type: integer}
        quota_bytes: {type: integer}
        unexported_batch_count: {type: integer}
        unexported_age_s: {type: number}
        archive_lag_s: {type: number, default: 0.0}
      required: [used_bytes, quota_bytes, unexported_batch_count, unexported_age_s]
    KeyDetails:
      type: object
      properties:
        name: {type: string}
        account_id: {type: string}
        suffix: {type: string}
      required: [name, account_id, suffix]
    LogHead:
      type: object
      properties:
        position: {$ref: '#/components/schemas/Position'}
        wall_time: {type: number}
        requested_position:
          anyOf:
          - {$ref: '#/components/schemas/Position'}
          - {type: 'null'}
          default: null
      required: [position, wall_time]
    LogRecord:
      type: object
      properties:
        wall_time: {type: number, minimum: 0, maximum: 10000000000.0}
        process: {type: string, maxLength: 20}
        level: {type: string, maxLength: 20}
        text: {type: string, maxLength: 500}
      required: [wall_time, process, level, text]
    LostChanges:
      type: object
      properties:
        changes:
          type: array
          items: {type: object}
      required: [changes]
    MetroStatus:
      type: object
      properties:
        progress: {$ref: '#/components/schemas/Progress'}
        driver_id:
          anyOf:
          - {type: string}
          - {type: 'null'}
      required: [progress, driver_id]
    MetroView:
      type: object
      properties:
        name: {type: string}
        problems:
          type: array
          items: {type: string}
        routers:
          type: array
          items: {$ref: '#/components/schemas/RouterView'}
          default: []
        is_entry: {type: boolean, default: false}
        homes: {$ref: '#/components/schemas/HomeTotals'}
        journal:
          anyOf:
          - {$ref: '#/components/schemas/JournalUsage'}
          - {type: 'null'}
          default: null
        replica_count: {type: integer, default: 0}
        voter_count: {type: integer, default: 0}
        traffic:
          anyOf:
          - {$ref: '#/components/schemas/Traffic'}
          - {type: 'null'}
          default: null
        rates:
          type: object
          additionalProperties: {type: number}
          default: {}
        history:
          type: array
          items:
            anyOf:
            - type: object
              additionalProperties: {type: number}
            - {type: 'null'}
          default: []
        flex_request_count: {type: integer, default: 0}
        batch_line_count: {type: integer, default: 0}
      required: [name, problems]
    MirrorRange:
      type: object
      properties:
        end_number: {type: integer}
        restored_count: {type: integer, default: 0}
      required: [end_number]
    Model:
      type: object
      properties:
        context_tokens:
          anyOf:
          - {type: integer, minimum: 1, exclusiveMaximum: 2147483648}
          - {type: 'null'}
          default: null
        capabilities:
          anyOf:
          - type: array
            items:
              enum: [audio, image, logprobs, reasoning, structured_output, tools, video]
          - {type: 'null'}
          default: null
        allowed_fields:
          type: array
          items: {type: string, pattern: '^[\w*?.-]{1,100}$'}
          maxItems: 32
          default: []
        sampling:
          $ref: '#/components/schemas/Sampling'
          default: {}
        tokenizer_path:
          anyOf:
          - {type: string, maxLength: 1000, pattern: ^/}
          - {type: 'null'}
          default: null
        canaries:
          type: array
          items: {$ref: '#/components/schemas/Canary'}
          maxItems: 200
          default: []
        version_canaries:
          type: object
          additionalProperties:
            type: array
            items: {$ref: '#/components/schemas/Canary'}
            maxItems: 200
          maxProperties: 8
          default: {}
        max_tokens_per_s: {type: number, exclusiveMinimum: 0, maximum: 1000000000.0, default: 2000.0}
        kv_cache_bits:
          anyOf:
          - enum: [8, 16]
          - {type: 'null'}
          default: null
        price:
          anyOf:
          - {$ref: '#/components/schemas/Price'}
          - {type: 'null'}
          default: null
        aliases:
          type: array
          items: {type: string, maxLength: 200, minLength: 1}
          maxItems: 32
          default: []
        display_name:
          anyOf:
          - {type: string, maxLength: 200, minLength: 1}
          - {type: 'null'}
          default: null
        hugging_face_id:
          anyOf:
          - {type: string, maxLength: 200, minLength: 1}
          - {type: 'null'}
          default: null
        quantization:
          anyOf:
          - enum: [bf16, fp16, fp32, fp4, fp6, fp8, int4, int8, mxfp4, mxfp8, nvfp4]
          - {type: 'null'}
          default: null
        is_removed: {type: boolean, default: false}
      required: []
    ModelList:
      type: object
      properties:
        models:
          type: object
          additionalProperties: {$ref: '#/components/schemas/Model'}
        has_entries: {type: boolean}
      required: [models, has_entries]
    OperatorChange:
      anyOf:
      - {$ref: '#/components/schemas/CreateTenant'}
      - {$ref: '#/components/schemas/UpdateTenant'}
      - {$ref: '#/components/schemas/DeleteTenant'}
      - {$ref: '#/components/schemas/AddKey'}
      - {$ref: '#/components/schemas/ReplaceKey'}
      - {$ref: '#/components/schemas/RevokeKey'}
      - {$ref: '#/components/schemas/AddToken'}
      - {$ref: '#/components/schemas/RevokeHome'}
      - {$ref: '#/components/schemas/DrainHome'}
      - {$ref: '#/components/schemas/ReleaseHome'}
      - {$ref: '#/components/schemas/SetModel'}
      - {$ref: '#/components/schemas/SetRouting'}
      discriminator:
        propertyName: type
        mapping: {CreateTenant: '#/components/schemas/CreateTenant', UpdateTenant: '#/components/schemas/UpdateTenant',
          DeleteTenant: '#/components/schemas/DeleteTenant', AddKey: '#/components/schemas/AddKey', ReplaceKey: '#/components/schemas/ReplaceKey',
          RevokeKey: '#/components/schemas/RevokeKey', AddToken: '#/components/schemas/AddToken', RevokeHome: '#/components/schemas/RevokeHome',
          DrainHome: '#/components/schemas/DrainHome', ReleaseHome: '#/components/schemas/ReleaseHome',
          SetModel: '#/components/schemas/SetModel', SetRouting: '#/components/schemas/SetRouting'}
    Overview:
      type: object
      properties:
        readiness: {$ref: '#/components/schemas/Readiness'}
        is_draining: {type: boolean}
        is_journal_available: {type: boolean}
        journal:
          anyOf:
          - {$ref: '#/components/schemas/JournalUsage'}
          - {type: 'null'}
        homes:
          type: array
          items: {$ref: '#/components/schemas/Home'}
        revoked_ids:
          type: array
          items: {type: string}
        stream_count: {type: integer}
        accepted_count: {type: integer}
        outcomes:
          type: object
          additionalProperties: {type: integer}
        refusals:
          type: object
          additionalProperties: {type: integer}
        moves:
          type: object
          additionalProperties: {type: integer}
        first_token_buckets:
          type: object
          additionalProperties: {type: integer}
        release: {type: string}
        stream_results:
          type: object
          additionalProperties: {type: integer}
          default: {}
        flex_request_count: {type: integer, default: 0}
      required: [readiness, is_draining, is_journal_available, journal, homes, revoked_ids, stream_count,
        accepted_count, outcomes, refusals, moves, first_token_buckets, release]
    PauseRequest:
      type: object
      properties:
        number: {type: integer}
        is_paused: {type: boolean}
      required: [number, is_paused]
    PayoutReport:
      type: object
      properties:
        month: {type: string}
        statements:
          type: array
          items: {$ref: '#/components/schemas/Statement'}
        has_ended: {type: boolean}
        problems:
          type: array
          items: {type: string}
      required: [month, statements, has_ended, problems]
    PlanUpdate:
      type: object
      properties:
        plan: {$ref: '#/components/schemas/SignedPlan'}
        replaced_metadata: {type: string, contentEncoding: base64}
      required: [plan, replaced_metadata]
    Position:
      type: object
      properties:
        number: {type: integer, default: 0}
        chain_hash: {type: string, contentEncoding: base64, default: ''}
        entry_hash: {type: string, contentEncoding: base64, default: ''}
        is_disputed: {type: boolean, default: false}
      required: []
    Price:
      type: object
      properties:
        input: {type: number, minimum: 0, maximum: 10000}
        output: {type: number, minimum: 0, maximum: 10000}
        cached_input:
          anyOf:
          - {type: number, minimum: 0, maximum: 10000}
          - {type: 'null'}
          default: null
        batch_multiplier: {type: number, minimum: 0, maximum: 1, default: 1.0}
      required: [input, output]
      additionalProperties: false
    Progress:
      type: object
      properties:
        driver_session: {type: string, default: ''}
        plan_version: {type: integer, default: 0}
        number: {type: integer, default: 0}
        is_reverting: {type: boolean, default: false}
        resume_count: {type: integer, default: 0}
        phase_index: {type: integer, default: 0}
        is_complete: {type: boolean, default: false}
        selected_count: {type: integer, default: 0}
        results:
          type: object
          additionalProperties: {$ref: '#/components/schemas/HomeResult'}
          default: {}
        permits:
          type: array
          items: {type: string}
          default: []
        stage_counts:
          type: object
          propertyNames:
            enum: [downloading, failed, reverting, switching, unavailable, updated, waiting]
          additionalProperties: {type: integer}
          default: {}
        notes:
          type: object
          additionalProperties: {type: string}
          default: {}
        is_final: {type: boolean, default: false}
        stop_reason: {type: string, default: ''}
        withdrawn_count: {type: integer, default: 0}
        unaffected_count: {type: integer, default: 0}
        earlier_failures:
          type: object
          additionalProperties: {$ref: '#/components/schemas/EarlierFailure'}
          default: {}
      required: []
    Quarantine:
      type: object
      properties:
        reason: {type: string}
        quarantined_at: {type: number}
      required: [reason, quarantined_at]
    RankedHome:
      type: object
      properties:
        home: {$ref: '#/components/schemas/Home'}
        figures: {$ref: '#/components/schemas/HomeStatistics'}
      required: [home, figures]
    Readiness:
      type: object
      properties:
        router_id: {type: string}
        metro: {type: string}
        is_ready: {type: boolean}
        router_count: {type: integer}
        node_count: {type: integer}
        local_node_count: {type: integer}
        gray_node_count: {type: integer}
        request_count: {type: integer}
      required: [router_id, metro, is_ready, router_count, node_count, local_node_count, gray_node_count,
        request_count]
    ReleaseHome:
      type: object
      properties:
        type:
          enum: [ReleaseHome]
        node_id: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
      required: [type, node_id]
      additionalProperties: false
    ReplaceKey:
      type: object
      properties:
        type:
          enum: [ReplaceKey]
        tenant: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
        key_hash: {type: string, pattern: '^(?!e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855(?#the
            hash of an empty secret))[0-9a-f]{64}$'}
        revokes_others: {type: boolean, default: false}
        issued_at:
          anyOf:
          - {type: number, exclusiveMinimum: 0, maximum: 10000000000.0}
          - {type: 'null'}
          default: null
        public_key: {type: string, pattern: '^([0-9a-f]{64})?$', default: ''}
        is_admin: {type: boolean, default: false}
        replaced_id: {type: string, pattern: '^([0-9a-f]{12})?$', default: ''}
      required: [type, tenant, key_hash]
      additionalProperties: false
    RequestHistory:
      type: object
      properties:
        request_id: {type: string}
        tenant: {type: string}
        model: {type: string}
        mode: {type: string}
        created_at: {type: number}
        deadline_ms: {type: integer}
        status: {type: string}
        attempt: {type: integer}
        node_id:
          anyOf:
          - {type: string}
          - {type: 'null'}
        abandoned_attempts:
          type: array
          items: {$ref: '#/components/schemas/AbandonedAttempt'}
        owner:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        finished_at:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        prompt_tokens:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
        first_token_ms:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
        first_token_parts_ms:
          type: object
          additionalProperties: {type: integer}
          default: {}
      required: [request_id, tenant, model, mode, created_at, deadline_ms, status, attempt, node_id, abandoned_attempts]
    RevokeHome:
      type: object
      properties:
        type:
          enum: [RevokeHome]
        node_id: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
      required: [type, node_id]
      additionalProperties: false
    RevokeKey:
      type: object
      properties:
        type:
          enum: [RevokeKey]
        key_id: {type: string, pattern: '^[0-9a-f]{12,64}$'}
      required: [type, key_id]
      additionalProperties: false
    RouterRemoval:
      type: object
      properties:
        router_id: {type: string}
      required: [router_id]
      additionalProperties: false
    RouterView:
      type: object
      properties:
        router_id: {type: string}
        state: {type: string}
        release: {type: string, default: ''}
        stream_count:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
        can_replace_keys: {type: boolean, default: false}
      required: [router_id, state]
    Routing:
      type: object
      properties:
        version: {type: integer, minimum: 1, exclusiveMaximum: 1000000000}
        weights:
          type: object
          propertyNames: {pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
          additionalProperties: {type: number, minimum: 0, maximum: 1000000000.0}
          maxProperties: 1000
        tenant_metros:
          type: object
          propertyNames: {pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
          additionalProperties: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
          maxProperties: 1000
          default: {}
        lost_metros:
          type: array
          items: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
          default: []
      required: [version, weights]
    Sampling:
      type: object
      properties:
        temperature: {type: number, minimum: 0, maximum: 2, default: 1.0}
        top_p: {type: number, minimum: 0, maximum: 1, default: 1.0}
        top_k: {type: integer, minimum: -1, maximum: 1000000, default: -1}
        min_p: {type: number, minimum: 0, maximum: 1, default: 0.0}
        repetition_penalty: {type: number, minimum: 0.01, maximum: 10, default: 1.0}
        frequency_penalty: {type: number, minimum: -2, maximum: 2, default: 0.0}
        presence_penalty: {type: number, minimum: -2, maximum: 2, default: 0.0}
      required: []
      additionalProperties: false
    Schedule:
      type: object
      properties:
        terms:
          type: object
          additionalProperties: {$ref: '#/components/schemas/Terms'}
          default: {}
      required: []
    SetModel:
      type: object
      properties:
        type:
          enum: [SetModel]
        name: {type: string, maxLength: 200, minLength: 1}
        model: {$ref: '#/components/schemas/Model'}
        claimed_names:
          type: array
          items: {type: string, maxLength: 200, minLength: 1}
          default: []
        changed_fields:
          anyOf:
          - type: array
            items: {type: string}
          - {type: 'null'}
          default: null
      required: [type, name, model]
      additionalProperties: false
    SetRouting:
      type: object
      properties:
        type:
          enum: [SetRouting]
        routing: {$ref: '#/components/schemas/Routing'}
      required: [type, routing]
      additionalProperties: false
    SignedPlan:
      type: object
      properties:
        metadata: {type: string, contentEncoding: base64}
        content: {type: string, contentEncoding: base64}
      required: [metadata, content]
    Speed:
      type: array
      prefixItems:
      - {type: number}
      - {type: number}
      - {type: number}
      minItems: 3
      maxItems: 3
    Statement:
      type: object
      properties:
        month: {type: string}
        metro: {type: string}
        home: {type: string}
        gpus: {type: integer}
        paid_gpus: {type: integer}
        prompt_tokens: {type: integer}
        completion_tokens: {type: integer}
        busy_s: {type: number}
        available_s: {type: number}
        paid_available_s: {type: number}
        energy_wh: {type: number}
        attempts: {type: integer}
        missed: {type: integer}
        reclaimed: {type: integer}
        token_pay_usd: {type: string}
        availability_pay_usd: {type: string}
        pay_usd: {type: string}
      required: [month, metro, home, gpus, paid_gpus, prompt_tokens, completion_tokens, busy_s, available_s,
        paid_available_s, energy_wh, attempts, missed, reclaimed, token_pay_usd, availability_pay_usd,
        pay_usd]
    Tenant:
      type: object
      properties:
        weight: {type: number, default: 1.0}
        requests_per_s: {type: number, default: 0.0}
        retention_s: {type: number, default: 0.0}
        tokens_per_minute: {type: integer, default: 0}
        spend_limit_cents: {type: integer, default: 0}
      required: []
    TenantPage:
      type: object
      properties:
        tenants:
          type: object
          additionalProperties: {$ref: '#/components/schemas/Tenant'}
          default: {}
        api_keys:
          type: object
          additionalProperties: {$ref: '#/components/schemas/ApiKey'}
          default: {}
        next:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
      required: []
    Terms:
      type: object
      properties:
        available_hour: {type: string, format: decimal, default: '0'}
        token_rates:
          type: object
          additionalProperties: {$ref: '#/components/schemas/TokenRates'}
          default: {}
        gpu_counts:
          type: object
          additionalProperties: {type: integer}
          default: {}
        has_rates: {type: boolean, default: true}
      required: []
    TermsChange:
      type: object
      properties:
        month:
          anyOf:
          - {type: string, pattern: '^2[0-9]{3}-(0[1-9]|1[0-2])$'}
          - {type: 'null'}
          default: null
        available_hour:
          anyOf:
          - {type: string, format: decimal}
          - {type: 'null'}
          default: null
        model: {type: string, maxLength: 200, default: ''}
        prompt_million:
          anyOf:
          - {type: string, format: decimal}
          - {type: 'null'}
          default: null
        completion_million:
          anyOf:
          - {type: string, format: decimal}
          - {type: 'null'}
          default: null
        gpu_counts:
          type: object
          additionalProperties: {type: integer, minimum: 0, maximum: 16}
          default: {}
      required: []
      additionalProperties: false
    TokenRates:
      type: object
      properties:
        prompt:
          anyOf:
          - {type: string, format: decimal}
          - {type: 'null'}
          default: null
        completion:
          anyOf:
          - {type: string, format: decimal}
          - {type: 'null'}
          default: null
      required: []
    TotalsPage:
      type: object
      properties:
        rows:
          type: array
          items: {$ref: '#/components/schemas/TotalsRow'}
        next_cursor:
          anyOf:
          - {type: integer}
          - {type: 'null'}
        damaged_entry_count: {type: integer}
      required: [rows, next_cursor, damaged_entry_count]
    TotalsRow:
      type: array
      prefixItems:
      - {type: string}
      - {type: string}
      - anyOf:
        - {type: string}
        - {type: 'null'}
      - {type: string}
      - {type: integer, default: 0}
      - {type: integer, default: 0}
      - {type: integer, default: 0}
      - {type: integer, default: 0}
      - {type: integer, default: 0}
      - {type: integer, default: 0}
      - {type: string, default: ''}
      - {type: boolean, default: false}
      - {type: boolean, default: false}
      minItems: 4
    Traffic:
      type: object
      properties:
        accepted_per_s: {type: number}
        refused_per_s: {type: number}
        moved_per_s: {type: number}
        unauthorized_per_s: {type: number}
        refused_share:
          anyOf:
          - {type: number}
          - {type: 'null'}
        on_time_share:
          anyOf:
          - {type: number}
          - {type: 'null'}
        first_token_p50_ms:
          anyOf:
          - {type: number}
          - {type: 'null'}
        first_token_p99_ms:
          anyOf:
          - {type: number}
          - {type: 'null'}
        clean: {$ref: '#/components/schemas/CleanShare'}
      required: [accepted_per_s, refused_per_s, moved_per_s, unauthorized_per_s, refused_share, on_time_share,
        first_token_p50_ms, first_token_p99_ms]
    UpdateTenant:
      type: object
      properties:
        type:
          enum: [UpdateTenant]
        name: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
        weight:
          anyOf:
          - {type: number, minimum: 0.001, maximum: 1000000.0}
          - {type: 'null'}
          default: null
        requests_per_s:
          anyOf:
          - {type: number, minimum: 0, maximum: 1000000000.0}
          - {type: 'null'}
          default: null
        retention_s:
          anyOf:
          - {type: number, minimum: 0, maximum: 1000000000.0}
          - {type: 'null'}
          default: null
        tokens_per_minute:
          anyOf:
          - {type: integer, minimum: 0, exclusiveMaximum: 1000000000000}
          - {type: 'null'}
          default: null
        spend_limit_cents:
          anyOf:
          - {type: integer, minimum: 0, maximum: 100000000000}
          - {type: 'null'}
          default: null
      required: [type, name]
      additionalProperties: false
    UsagePage:
      type: object
      properties:
        metro: {type: string}
        records:
          type: array
          items: {$ref: '#/components/schemas/UsageRecord'}
        next_cursor: {type: integer}
        has_more: {type: boolean}
        corrupt_batch_count: {type: integer, default: 0}
        journal_id: {type: string, default: ''}
        was_restored:
          anyOf:
          - {type: boolean}
          - {type: string}
          default: false
      required: [metro, records, next_cursor, has_more]
    UsageRecord:
      type: object
      properties:
        request_id: {type: string}
        tenant: {type: string}
        model: {type: string}
        node_id:
          anyOf:
          - {type: string}
          - {type: 'null'}
        finished_at: {type: number}
        status: {type: string}
        prompt_tokens: {type: integer, default: 0}
        completion_tokens: {type: integer, default: 0}
        is_estimated: {type: boolean, default: false}
        key_id: {type: string, default: ''}
        cached_tokens: {type: integer, default: 0}
        gpu_ms: {type: integer, default: 0}
        is_adjustment: {type: boolean, default: false}
        cost_nano_usd: {type: integer, default: 0}
        project_id: {type: string, default: ''}
        batch_id: {type: string, default: ''}
        is_flex: {type: boolean, default: false}
      required: [request_id, tenant, model, node_id, finished_at, status]
