openapi: 3.1.0
info:
  title: Hearthline public API
  version: v1
  description: |
    The OpenAI-compatible API that every router serves. docs/api.md explains the concepts.
    Any router answers for any ID, and an ID of another tenant gives 404.
    An optional field of a request may also be null, which means that it is omitted.
    A body may have the `Content-Encoding` `gzip` or `deflate`.
    For `text/event-stream`, the schema describes the `data` of each event.
servers:
  - url: http://127.0.0.1:8400
    description: The first router of `hearthline up`.
security:
  - ApiKey: []

paths:
  /healthz:
    get:
      operationId: getHealth
      summary: Answer 200 while the process runs.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Answer 200 while the router can serve or forward new requests, and otherwise 503.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}

  /v1/chat/completions:
    post:
      operationId: createChatCompletion
      summary: Create a completion, or stream it.
      parameters: &creation_headers
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/ClientRequestId"
        - $ref: "#/components/parameters/TraceParent"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChatRequest"}
      responses:
        "200": {$ref: "#/components/responses/ChatCompletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/chat/completions/{request_id}:
    parameters: [$ref: "#/components/parameters/RequestId"]
    get:
      operationId: retrieveChatCompletion
      summary: Fetch the outcome, or read one attempt as a stream.
      description: A request that has no outcome within `wait` gives 409 `request_pending`.
      parameters:
        - $ref: "#/components/parameters/Stream"
        - $ref: "#/components/parameters/Attempt"
        - name: starting_after
          in: query
          description: The last `hearthline.sequence` that the client has.
          schema: {type: integer, minimum: -1, default: -1}
        - name: wait
          in: query
          description: The seconds to wait for the outcome.
          schema: {type: number, minimum: 0, maximum: 600, default: 30}
      responses:
        "200": {$ref: "#/components/responses/ChatCompletion"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteChatCompletion
      summary: Cancel the request and erase its text. Its usage record remains.
      responses:
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/chat/completions/{request_id}/cancel:
    parameters: [$ref: "#/components/parameters/RequestId"]
    post:
      operationId: cancelChatCompletion
      summary: Make `request_cancelled` the outcome, unless the request already has one.
      responses:
        "200":
          description: The status of the outcome.
          content:
            application/json:
              schema:
                type: object
                required: [id, object, status]
                properties:
                  id: {type: string}
                  object: {const: chat.completion.state}
                  status: {enum: [cancelled, completed, failed]}
        default: {$ref: "#/components/responses/Error"}

  /v1/responses:
    post:
      operationId: createResponse
      summary: Create a response, or stream it.
      description: |
        A foreground call that fails gives the HTTP error of its outcome.
        A turn of a conversation is reported as `completed` only after its items are appended,
        or a later read would append them. If that takes over 10 s, the call gets 503 or an `error`
        event instead, and the turn is appended after the outage.
      parameters: *creation_headers
      requestBody: &responses_request
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ResponsesRequest"}
      responses:
        "200": {$ref: "#/components/responses/Response"}
        default: {$ref: "#/components/responses/Error"}
  /v1/responses/input_tokens:
    post:
      operationId: countInputTokens
      summary: Count the tokens of a request's prompt. The call is free and reaches no home.
      description: |
        The router renders the model's chat template. The call gets 400 if the model has no
        tokenizer, if the request has an image or earlier tool calls that the template omits, or if
        the template expands the request over 16 times or beyond 4 million characters.
        With `tools`, an engine other than llama-server can differ by a few tokens for each tool.
      requestBody: *responses_request
      responses:
        "200":
          description: The `input_tokens` that the request's `usage` would have.
          content:
            application/json:
              schema:
                type: object
                required: [object, input_tokens]
                properties:
                  object: {const: response.input_tokens}
                  input_tokens: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/responses/{request_id}:
    parameters: [$ref: "#/components/parameters/RequestId"]
    get:
      operationId: retrieveResponse
      summary: Fetch the response in its current status, or read one attempt as a stream.
      parameters:
        - $ref: "#/components/parameters/Stream"
        - $ref: "#/components/parameters/Attempt"
        - name: starting_after
          in: query
          description: The last `sequence_number` that the client has.
          schema: {type: integer, minimum: -1, default: -1}
        - name: wait
          in: query
          description: The seconds to wait for the outcome.
          schema: {type: number, minimum: 0, maximum: 600, default: 0}
      responses:
        "200": {$ref: "#/components/responses/Response"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteResponse
      summary: Cancel the request, erase its text, and remove its items from its conversation.
      description: |
        A running request, a later answer that quotes the text, and backups keep their copies.
      responses:
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/responses/{request_id}/cancel:
    parameters: [$ref: "#/components/parameters/RequestId"]
    post:
      operationId: cancelResponse
      summary: Cancel the request, unless it already has an outcome.
      responses:
        "200": {$ref: "#/components/responses/Response"}
        default: {$ref: "#/components/responses/Error"}
  /v1/responses/{request_id}/input_items:
    parameters: [$ref: "#/components/parameters/RequestId"]
    get:
      operationId: listInputItems
      summary: List the request's own `input`, without earlier turns.
      description: |
        The items can be sent back as `input`. An unfinished request gives 409 `request_pending`.
      parameters: &item_page
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Order"
      responses:
        "200": {$ref: "#/components/responses/ItemList"}
        default: {$ref: "#/components/responses/Error"}

  /v1/conversations:
    post:
      operationId: createConversation
      summary: Create a conversation, which belongs to this router's metro.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                items: {$ref: "#/components/schemas/Items"}
                metadata: {$ref: "#/components/schemas/Metadata"}
                safety_identifier: {type: string, description: A hint.}
      responses:
        "200": {$ref: "#/components/responses/Conversation"}
        default: {$ref: "#/components/responses/Error"}
  /v1/conversations/{conversation_id}:
    parameters: [$ref: "#/components/parameters/ConversationId"]
    get:
      operationId: retrieveConversation
      summary: Retrieve a conversation.
      responses:
        "200": {$ref: "#/components/responses/Conversation"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: updateConversation
      summary: Replace the metadata of a conversation.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [metadata]
              properties:
                metadata: {$ref: "#/components/schemas/Metadata"}
      responses:
        "200": {$ref: "#/components/responses/Conversation"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteConversation
      summary: Erase a conversation and the responses of its turns.
      responses:
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/conversations/{conversation_id}/items:
    parameters: [$ref: "#/components/parameters/ConversationId"]
    get:
      operationId: listConversationItems
      summary: List the items of a conversation.
      parameters: *item_page
      responses:
        "200": {$ref: "#/components/responses/ItemList"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createConversationItems
      summary: Append items. An `item_reference` cannot be stored, and gets 400.
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [items]
              properties:
                items: {$ref: "#/components/schemas/Items"}
      responses:
        "200": {$ref: "#/components/responses/ItemList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/conversations/{conversation_id}/items/{item_id}:
    parameters:
      - $ref: "#/components/parameters/ConversationId"
      - {name: item_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: retrieveConversationItem
      summary: Retrieve one item.
      responses:
        "200":
          description: The item.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Item"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteConversationItem
      summary: Erase one item, and the response that holds its text.
      responses:
        "200": {$ref: "#/components/responses/Conversation"}
        default: {$ref: "#/components/responses/Error"}

  /v1/models:
    get:
      operationId: listModels
      summary: List the catalogue, or without one the models that the homes serve.
      parameters:
        - name: format
          in: query
          description: "`openrouter` selects OpenRouter's format for new providers."
          schema: {enum: [openai, openrouter], default: openai}
      responses:
        "200":
          description: The models.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  object: {const: list}
                  data:
                    type: array
                    items:
                      oneOf:
                        - $ref: "#/components/schemas/Model"
                        - {type: object, required: [schema_version]}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{model}:
    parameters:
      - {name: model, in: path, required: true, schema: {type: string}}
    get:
      operationId: retrieveModel
      summary: Retrieve a model by its name or an alias.
      responses:
        "200":
          description: The model.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Model"}
        default: {$ref: "#/components/responses/Error"}

  /v1/files:
    post:
      operationId: createFile
      summary: Upload the input of a batch.
      description: |
        A file has at most 200 MiB, and must arrive within an hour and with no pause of 30 s.
        An upload of over 1 MiB cannot have a `Content-Encoding`.
      requestBody:
        required: true
        content:
          multipart/form-data:
            schema:
              type: object
              additionalProperties: false
              required: [file, purpose]
              properties:
                file: {type: string, contentMediaType: application/jsonl}
                purpose: {const: batch}
                expires_after[anchor]: {const: created_at}
                expires_after[seconds]: {$ref: "#/components/schemas/FileRetention"}
      responses:
        "200": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listFiles
      summary: List the tenant's files of all metros.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Order"
        - {name: purpose, in: query, schema: {type: string}}
        - name: limit
          in: query
          description: A page has at most 1,000 files, whatever this value is.
          schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}
      responses:
        "200":
          description: A page of files.
          content:
            application/json:
              schema:
                type: object
                required: [object, data, has_more]
                properties:
                  <<: &page_fields
                    object: {const: list}
                    first_id: {type: [string, "null"]}
                    last_id: {type: [string, "null"]}
                    has_more: {type: boolean}
                  data: {type: array, items: {$ref: "#/components/schemas/File"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/files/{file_id}:
    parameters: [$ref: "#/components/parameters/FileId"]
    get:
      operationId: retrieveFile
      summary: Describe a file.
      responses:
        "200": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteFile
      summary: Hide a file at once, and erase it once no batch reads it.
      responses:
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/files/{file_id}/content:
    parameters: [$ref: "#/components/parameters/FileId"]
    get:
      operationId: downloadFile
      summary: Download a file. An error after the headers resets the connection.
      responses:
        "200":
          description: The bytes of the file.
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/batches:
    post:
      operationId: createBatch
      summary: Run each line of a file on idle GPUs.
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [input_file_id, endpoint, completion_window]
              properties:
                input_file_id: {type: string}
                endpoint: {enum: [/v1/chat/completions, /v1/responses]}
                completion_window: {const: 24h}
                metadata: {$ref: "#/components/schemas/Metadata"}
                output_expires_after:
                  type: object
                  required: [anchor, seconds]
                  properties:
                    anchor: {const: created_at}
                    seconds: {$ref: "#/components/schemas/FileRetention"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listBatches
      summary: List the tenant's batches of all metros.
      parameters: &page
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: A page of batches.
          content:
            application/json:
              schema:
                type: object
                required: [object, data, has_more]
                properties:
                  <<: *page_fields
                  data: {type: array, items: {$ref: "#/components/schemas/Batch"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/batches/{batch_id}:
    parameters: [$ref: "#/components/parameters/BatchId"]
    get:
      operationId: retrieveBatch
      summary: Retrieve the status of a batch.
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Error"}
  /v1/batches/{batch_id}/cancel:
    parameters: [$ref: "#/components/parameters/BatchId"]
    post:
      operationId: cancelBatch
      summary: Cancel a batch. Its finished lines keep their results.
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Error"}

  /v1/organization/usage/completions:
    get:
      operationId: listUsage
      summary: Sum the tenant's tokens and requests over all metros.
      security: &admin_key [AdminKey: []]
      parameters:
        - $ref: "#/components/parameters/StartTime"
        - $ref: "#/components/parameters/EndTime"
        - $ref: "#/components/parameters/UsagePage"
        - $ref: "#/components/parameters/ProjectIds"
        - $ref: "#/components/parameters/ApiKeyIds"
        - {name: models, in: query, schema: {type: array, items: {type: string}}}
        - {name: batch, in: query, schema: {type: boolean}}
        - {name: bucket_width, in: query, schema: {enum: [1m, 1h, 1d], default: 1d}}
        - name: group_by
          in: query
          schema: {type: array, items: {enum: [project_id, api_key_id, model, batch, service_tier]}}
        - name: limit
          in: query
          description: |
            The number of buckets. The default and the maximum are 7 and 31 for `1d`, 24 and 168
            for `1h`, and 60 and 1,440 for `1m`.
          schema: {type: integer, minimum: 1}
      responses:
        "200": {$ref: "#/components/responses/Buckets"}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/costs:
    get:
      operationId: listCosts
      summary: Sum the tenant's daily costs over all metros. A line item is a model.
      security: *admin_key
      parameters:
        - $ref: "#/components/parameters/StartTime"
        - $ref: "#/components/parameters/EndTime"
        - $ref: "#/components/parameters/UsagePage"
        - $ref: "#/components/parameters/ProjectIds"
        - $ref: "#/components/parameters/ApiKeyIds"
        - {name: line_items, in: query, schema: {type: array, items: {type: string}}}
        - {name: bucket_width, in: query, schema: {const: 1d}}
        - name: group_by
          in: query
          schema: {type: array, items: {enum: [project_id, api_key_id, line_item]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 180, default: 7}}
      responses:
        "200": {$ref: "#/components/responses/Buckets"}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/spend_limit:
    get:
      operationId: retrieveSpendLimit
      summary: Retrieve the spend limit that the tenant has set. Without one the reply is 404.
      security: *admin_key
      responses: &spend_limit_responses
        "200":
          description: The limit.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SpendLimit"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: updateSpendLimit
      summary: Set the tenant's spend limit.
      security: *admin_key
      requestBody: &spend_limit_request
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SpendLimit"}
      responses: *spend_limit_responses
    delete:
      operationId: deleteSpendLimit
      summary: Remove the tenant's spend limit. That of the operator still applies.
      security: *admin_key
      responses: &deletion_responses
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/projects:
    get:
      operationId: listProjects
      summary: List the projects. The operator's keys are in the default project.
      security: *admin_key
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
        - {name: include_archived, in: query, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: A page of projects.
          content:
            application/json:
              schema:
                type: object
                required: [object, data, has_more]
                properties:
                  <<: *page_fields
                  data: {type: array, items: {$ref: "#/components/schemas/Project"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createProject
      summary: Create a project.
      security: *admin_key
      requestBody: &name_request
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {$ref: "#/components/schemas/Name"}
      responses: &project_responses
        "200":
          description: The project.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Project"}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/projects/{project_id}:
    parameters: [$ref: "#/components/parameters/ProjectId"]
    get:
      operationId: retrieveProject
      summary: Retrieve a project.
      security: *admin_key
      responses: *project_responses
    post:
      operationId: updateProject
      summary: Rename a project.
      security: *admin_key
      requestBody: *name_request
      responses: *project_responses
  /v1/organization/projects/{project_id}/archive:
    parameters: [$ref: "#/components/parameters/ProjectId"]
    post:
      operationId: archiveProject
      summary: Archive a project, which revokes its keys.
      security: *admin_key
      responses: *project_responses
  /v1/organization/projects/{project_id}/spend_limit:
    parameters: [$ref: "#/components/parameters/ProjectId"]
    get:
      operationId: retrieveProjectSpendLimit
      summary: Retrieve a project's spend limit. Without one the reply is 404.
      security: *admin_key
      responses: *spend_limit_responses
    post:
      operationId: updateProjectSpendLimit
      summary: Set a project's spend limit.
      security: *admin_key
      requestBody: *spend_limit_request
      responses: *spend_limit_responses
    delete:
      operationId: deleteProjectSpendLimit
      summary: Remove a project's spend limit.
      security: *admin_key
      responses: *deletion_responses
  /v1/organization/projects/{project_id}/rate_limits:
    parameters: [$ref: "#/components/parameters/ProjectId"]
    get:
      operationId: listRateLimits
      summary: List a project's rate limits, one for each model of the catalogue.
      security: *admin_key
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
        - {name: before, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page of rate limits.
          content:
            application/json:
              schema:
                type: object
                required: [object, data, has_more]
                properties:
                  <<: *page_fields
                  data: {type: array, items: {$ref: "#/components/schemas/RateLimit"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/projects/{project_id}/rate_limits/{rate_limit_id}:
    parameters:
      - $ref: "#/components/parameters/ProjectId"
      - name: rate_limit_id
        in: path
        required: true
        description: The name of a model, with the prefix `rl-`.
        schema: {type: string}
    post:
      operationId: updateRateLimit
      summary: Set a project's rate limit for one model.
      security: *admin_key
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                max_requests_per_1_minute: {$ref: "#/components/schemas/Rate"}
                max_tokens_per_1_minute: {$ref: "#/components/schemas/Rate"}
      responses:
        "200":
          description: The rate limit.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RateLimit"}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/projects/{project_id}/service_accounts:
    parameters: [$ref: "#/components/parameters/ProjectId"]
    get:
      operationId: listServiceAccounts
      summary: List a project's service accounts.
      security: *admin_key
      parameters: *page
      responses:
        "200":
          description: A page of service accounts.
          content:
            application/json:
              schema:
                type: object
                required: [object, data, has_more]
                properties:
                  <<: *page_fields
                  data: {type: array, items: {$ref: "#/components/schemas/ServiceAccount"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createServiceAccount
      summary: Create a service account with its first key.
      security: *admin_key
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                <<: &key_settings
                  expires_in_seconds: {type: integer, minimum: 1, maximum: 1000000000}
                  spend_limit: {$ref: "#/components/schemas/OptionalSpendLimit"}
                name: {$ref: "#/components/schemas/Name"}
                create_service_account_only: {type: boolean, description: Create no key.}
      responses: &account_responses
        "200":
          description: The service account.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ServiceAccount"}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/projects/{project_id}/service_accounts/{account_id}:
    parameters: &account_path
      - $ref: "#/components/parameters/ProjectId"
      - {name: account_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: retrieveServiceAccount
      summary: Retrieve a service account.
      security: *admin_key
      responses: *account_responses
    post:
      operationId: updateServiceAccount
      summary: Rename a service account.
      security: *admin_key
      requestBody: *name_request
      responses: *account_responses
    delete:
      operationId: deleteServiceAccount
      summary: Delete a service account, which revokes its keys.
      security: *admin_key
      responses: *deletion_responses
  /v1/organization/projects/{project_id}/service_accounts/{account_id}/api_keys:
    parameters: *account_path
    post:
      operationId: createApiKey
      summary: Create a further key for a service account.
      security: *admin_key
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                <<: *key_settings
                name: {$ref: "#/components/schemas/Name"}
      responses:
        "200":
          description: The new key.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NewApiKey"}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/projects/{project_id}/api_keys:
    parameters: [$ref: "#/components/parameters/ProjectId"]
    get:
      operationId: listApiKeys
      summary: List a project's keys. An expired key is listed until it is deleted.
      security: *admin_key
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
        - {name: status, in: query, schema: {enum: [active, inactive, all], default: all}}
      responses:
        "200":
          description: A page of keys.
          content:
            application/json:
              schema:
                type: object
                required: [object, data, has_more]
                properties:
                  <<: *page_fields
                  data: {type: array, items: {$ref: "#/components/schemas/ApiKey"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/organization/projects/{project_id}/api_keys/{key_id}:
    parameters:
      - $ref: "#/components/parameters/ProjectId"
      - {name: key_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: retrieveApiKey
      summary: Retrieve a key, without its value.
      security: *admin_key
      responses: &key_responses
        "200":
          description: The key.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ApiKey"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: updateApiKey
      summary: Change a key's lifetime or spend limit. A null `spend_limit` removes the limit.
      security: *admin_key
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: *key_settings}
      responses: *key_responses
    delete:
      operationId: deleteApiKey
      summary: Revoke a key.
      security: *admin_key
      responses: *deletion_responses

components:
  securitySchemes:
    ApiKey:
      type: http
      scheme: bearer
      description: An API key names the tenant, and opens every path but `/v1/organization`.
    AdminKey:
      type: http
      scheme: bearer
      description: A tenant's admin key opens only `/v1/organization`. A body has at most 16 KiB.

  parameters:
    RequestId: {name: request_id, in: path, required: true, schema: {type: string}}
    ConversationId: {name: conversation_id, in: path, required: true, schema: {type: string}}
    FileId: {name: file_id, in: path, required: true, schema: {type: string}}
    BatchId: {name: batch_id, in: path, required: true, schema: {type: string}}
    ProjectId:
      {name: project_id, in: path, required: true, schema: {type: string}, example: proj_x1}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: |
        A repeat attaches to the first request for 24 hours, or for the tenant's shorter retention.
        That holds through any router of the metro, or of the fleet if it forwards requests, and
        even if the request's model or previous response is gone. Keys are scoped to the tenant.
        The bodies must be equal as JSON. If the first request was deleted or lost, the repeat gets
        410. In an overload, a repeat can get 429 while the first request runs.
      schema: {type: string, minLength: 1, maxLength: 255}
    Deadline:
      name: Hearthline-Deadline-Ms
      in: header
      description: |
        The time from the end of the body within which the first token must be expected.
        If no GPU can meet it, the reply is 429 `fleet_busy`.
      schema: {type: integer, minimum: 1, maximum: 600000}
    ClientRequestId:
      name: X-Client-Request-Id
      in: header
      description: Every reply repeats it. It also asks the operator's router for a trace.
      schema: {type: string, maxLength: 512}
    TraceParent:
      name: traceparent
      in: header
      description: A sampled W3C trace context asks the operator's router for a trace.
      schema: {type: string}
    Stream:
      name: stream
      in: query
      description: Read a stream, live or replayed. Its events are identical in every replay.
      schema: {type: boolean, default: false}
    Attempt:
      name: attempt
      in: query
      description: |
        The attempt to read. The call waits for it to start. An abandoned attempt gives 409
        `attempt_abandoned` with `next_attempt`. Without this parameter, a stream is served only
        if no client can have seen another attempt, and otherwise gives the same 409.
      schema: {type: integer, minimum: 1}
    After:
      {name: after, in: query, description: The last ID of the previous page., schema: {type: string}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
    Order: {name: order, in: query, schema: {enum: [asc, desc], default: desc}}
    StartTime:
      name: start_time
      in: query
      required: true
      description: Unix seconds. The period is widened to whole minutes, and buckets follow UTC.
      schema: {type: integer, minimum: 0}
    EndTime: {name: end_time, in: query, schema: {type: integer}}
    UsagePage:
      {name: page, in: query, description: The `next_page` of a reply., schema: {type: string}}
    ProjectIds: {name: project_ids, in: query, schema: {type: array, items: {type: string}}}
    ApiKeyIds: {name: api_key_ids, in: query, schema: {type: array, items: {type: string}}}

  responses:
    Error:
      description: |
        An error. Only a request that is not valid HTTP gets a plain-text 400 instead.
      headers:
        x-should-retry:
          required: true
          description: The SDKs obey it in preference to the status.
          schema: {enum: ["true", "false"]}
        retry-after-ms:
          description: On a transient refusal. It is randomized, because the SDKs add no jitter.
          schema: {type: integer}
        x-request-id:
          description: Only an error about an accepted request has it.
          schema: {type: string}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorBody"}
    Health:
      description: The check has passed.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {status: {enum: [ok, ready]}}}
    ChatCompletion:
      description: The completion, or the chunks of one attempt and then `[DONE]`.
      headers: &request_headers
        x-request-id:
          required: true
          description: The request's ID. A 200 with this header is the acknowledgement.
          schema: {type: string}
        hearthline-deadline-ms:
          description: The deadline of the first token, which is fixed at admission.
          schema: {type: integer}
        Server-Timing:
          description: The parts of `Timing`, on a reply that is not streamed.
          schema: {type: string}
          example: socket;dur=0, placement;dur=41, network;dur=22, home;dur=180, journal;dur=0
        x-ratelimit-limit-requests: &rate_limit
          description: The limit for each minute, if there is one.
          schema: {type: integer}
        x-ratelimit-remaining-requests: &rate_remaining
          description: How much can be used at once, as of this key's last request at this router.
          schema: {type: integer}
        x-ratelimit-reset-requests: &rate_reset
          description: The time until the remaining amount is at its maximum.
          schema: {type: string}
        x-ratelimit-limit-tokens: *rate_limit
        x-ratelimit-remaining-tokens: *rate_remaining
        x-ratelimit-reset-tokens: *rate_reset
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ChatCompletion"}
        text/event-stream:
          schema:
            oneOf:
              - $ref: "#/components/schemas/ChatChunk"
              - $ref: "#/components/schemas/ErrorBody"
              - const: "[DONE]"
    Response:
      description: The response, or the events of one attempt.
      headers: *request_headers
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Response"}
        text/event-stream:
          schema: {$ref: "#/components/schemas/ResponseEvent"}
    Deletion:
      description: The object is deleted.
      content:
        application/json:
          schema:
            type: object
            required: [object, deleted]
            properties:
              id: {type: string}
              object: {type: string}
              deleted: {const: true}
    Conversation:
      description: The conversation.
      content:
        application/json:
          schema:
            type: object
            required: [id, object, created_at, metadata]
            properties:
              id: {type: string}
              object: {const: conversation}
              created_at: {type: integer}
              metadata: {$ref: "#/components/schemas/Metadata"}
    ItemList:
      description: A page of items.
      content:
        application/json:
          schema:
            type: object
            required: [object, data, has_more]
            properties:
              <<: *page_fields
              data: {$ref: "#/components/schemas/Items"}
    File:
      description: The file.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/File"}
    Batch:
      description: The batch.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Batch"}
    Buckets:
      description: A page of time buckets, with at most 20,000 results.
      content:
        application/json:
          schema:
            type: object
            required: [object, data, has_more, next_page]
            properties:
              object: {const: page}
              has_more: {type: boolean}
              next_page: {type: [string, "null"]}
              data:
                type: array
                items:
                  type: object
                  required: [object, start_time, end_time, results]
                  properties:
                    object: {const: bucket}
                    start_time: {type: integer}
                    end_time: {type: integer}
                    results:
                      type: array
                      items:
                        oneOf:
                          - $ref: "#/components/schemas/UsageResult"
                          - $ref: "#/components/schemas/CostResult"

  schemas:
    ChatRequest:
      type: object
      description: |
        The router rebuilds the engine's request from these fields, and the home checks it again.
        An omitted sampling field has the value of the catalogue's `sampling`, whose defaults are
        given here. An empty `tools`, `stop` or `logit_bias` counts as omitted.

        `n` above 1, `audio`, `functions`, `function_call`, `moderation` and `web_search_options`
        get 400 `unsupported_parameter`. Any other field gets 400 `unknown_parameter`, unless it is
        one of the `Hints` or the catalogue allows it. The catalogue cannot allow a field that
        affects other requests, such as `n_cmpl`, `id_slot` or `keep_alive`.
      required: [model, messages]
      additionalProperties: true
      properties:
        <<: &common_request_fields
          model: {type: string, maxLength: 200}
          stream: {type: boolean, default: false, description: A stream needs HTTP/1.1.}
          store:
            type: boolean
            description: |
              `false` erases the text a minute after its delivery. It is delivered once the
              client's TCP, or that of a proxy in between, has acknowledged all of it.
          service_tier:
            enum: [auto, default, flex, scale, priority, fast]
            description: "`flex` waits for idle GPUs. All other values mean `default`."
          temperature: {type: number, minimum: 0, maximum: 2, default: 1}
          top_p:
            {type: number, minimum: 0, maximum: 1, default: 1, description: 0 sets `temperature` to 0.}
          frequency_penalty: {type: number, minimum: -2, maximum: 2, default: 0}
          presence_penalty: {type: number, minimum: -2, maximum: 2, default: 0}
          parallel_tool_calls: {type: boolean}
          prompt_cache_key: {type: string, maxLength: 512}
          prompt_cache_options:
            type: object
            properties:
              prewarm:
                type: boolean
                description: |
                  Fill a home's cache with the prompt, so that later requests with that prefix are
                  placed there. The answer is empty, and only the prompt is billed.
        messages:
          type: array
          minItems: 1
          maxItems: 4096
          items: {$ref: "#/components/schemas/ChatMessage"}
        stream_options:
          type: object
          properties:
            include_usage: {type: boolean, description: Send a usage chunk before the end.}
        max_tokens: {type: integer, minimum: 1, description: There is no default limit.}
        max_completion_tokens: {type: integer, minimum: 1, description: It overrides `max_tokens`.}
        min_tokens: {type: integer, minimum: 0}
        seed: {type: integer}
        top_k: {type: integer, minimum: -1, maximum: 1000000, description: It is off by default.}
        min_p: {type: number, minimum: 0, maximum: 1, default: 0}
        typical_p: {type: number, minimum: 0, maximum: 1}
        repetition_penalty: {type: number, minimum: 0.01, maximum: 10, default: 1}
        repeat_penalty:
          {type: number, minimum: 0.01, maximum: 10, description: "`repetition_penalty` overrides it."}
        stop:
          type: [string, array]
          maxItems: 16
          items: {type: string, maxLength: 1000}
          description: It matches only in the content, not in reasoning or a tool call.
        logit_bias:
          type: object
          maxProperties: 1024
          additionalProperties: {type: number, minimum: -100, maximum: 100}
        logprobs:
          type: boolean
          description: |
            The token limit must then fit the 4 MiB of a request's output, and defaults to the most
            that does: 8,924 tokens, or 1,525 with 20 alternatives.
        top_logprobs: {type: integer, minimum: 0, maximum: 20}
        ignore_eos: {type: boolean, description: It excludes `tools` and a JSON `response_format`.}
        tools:
          type: array
          maxItems: 512
          items:
            type: object
            required: [type, function]
            properties:
              type: {const: function}
              function:
                type: object
                required: [name]
                properties:
                  name: {type: string, maxLength: 256}
                  description: {type: string}
                  parameters: {$ref: "#/components/schemas/JsonSchema"}
                  strict: {type: boolean}
        tool_choice:
          description: |
            `required`, or a named function, forces a call, and no text precedes it. A named
            function is called once, unless `parallel_tool_calls` is true.
          oneOf:
            - enum: [auto, none, required]
            - type: object
              required: [type, function]
              properties:
                type: {const: function}
                function: {type: object, required: [name], properties: {name: {type: string}}}
        response_format:
          type: object
          required: [type]
          properties:
            type: {enum: [text, json_object, json_schema]}
            json_schema:
              type: object
              description: |
                Without `schema` it allows any object. If it has a `description` anywhere, the
                system message also gets the schema, and those tokens are billed.
              properties:
                name: {type: string, maxLength: 256}
                description: {type: string}
                schema: {$ref: "#/components/schemas/JsonSchema"}
                strict: {type: boolean}
        reasoning_effort: {$ref: "#/components/schemas/ReasoningEffort"}
        chat_template_kwargs:
          type: object
          additionalProperties: false
          description: |
            These and `reasoning_effort` are one switch. `enable_thinking` overrides `thinking`,
            and both override an effort that contradicts them.
          properties:
            enable_thinking: {type: boolean}
            thinking: {type: boolean}
            reasoning_effort: {$ref: "#/components/schemas/ReasoningEffort"}
        continue_final_message:
          type: boolean
          description: |
            Whether the answer continues a last message of the assistant. By default Chat
            Completions continue one that has no tool calls, and Responses start a new answer.
            The reply has only the continuation.
        add_generation_prompt:
          {type: boolean, description: It must be the opposite of `continue_final_message`.}
        cache_salt:
          {type: string, maxLength: 1024, description: The engine gets a hash of it and the tenant.}
        verbosity:
          {enum: [low, medium, high], description: "`low` and `high` add a sentence to the system message."}
    ChatMessage:
      type: object
      description: |
        `function_call` and `audio` must be null, and other keys are dropped. A refusal and several
        text parts become one text, joined by newlines.
      required: [role]
      additionalProperties: true
      properties:
        role:
          enum: [system, developer, user, assistant, tool, function]
          description: "`developer` means `system`, and `function` means `tool`."
        content:
          type: [string, array, "null"]
          maxItems: 1024
          items:
            type: object
            description: |
              A medium must be a `data:` URL, because no URL is fetched. An image is a PNG, JPEG,
              GIF, BMP or WebP, and the images of one request have at most 67,108,864 pixels.
              llama-server reads no WebP. An image's `detail` reaches the engine, which may ignore it.
            required: [type]
            additionalProperties: true
            properties:
              type: {enum: [text, refusal, image_url, audio_url, video_url, input_audio]}
        name:
          type: string
          maxLength: 256
          description: |
            The name of a user's or a system message becomes the prefix `NAME: `, unless it repeats
            the role or the chat template renders it. If messages of the assistant have different
            names, the next message of the user says who wrote them.
        tool_calls: {type: array, items: {$ref: "#/components/schemas/ToolCall"}}
        tool_call_id: {type: string, maxLength: 256}
        refusal: {type: [string, "null"]}
        reasoning: {type: [string, "null"]}
        reasoning_content: {type: [string, "null"]}
    ToolCall:
      type: object
      properties:
        index: {type: integer, description: Only in a stream. Calls are indexed from 0.}
        id: {type: string}
        type: {const: function}
        function:
          type: object
          properties:
            name: {type: string}
            arguments: {type: string, description: "A JSON object, or in a stream a fragment of one."}
    JsonSchema:
      type: object
      description: |
        A JSON Schema in which each `$ref` starts with `#`. A malformed keyword gets 400 with
        `strict: true`, and is otherwise ignored. docs/engines.md says which answers are validated.

        The grammar enforces `type`, `enum`, `const`, `properties`, `required`,
        `additionalProperties`, `items`, `prefixItems`, `anyOf`, `allOf`, `$ref`, the bounds of an
        integer, OpenAPI 3.0's `nullable`, and lengths and item counts up to 1,900. It enforces
        most of `oneOf`.

        It enforces a `pattern`, except for lookarounds, backreferences, `\b`, counts above 1,900
        and repeated groups that can be empty. `\w` has the letters of every script.

        It enforces the formats `date`, `time`, `date-time`, `duration`, `uuid`, `email`,
        `hostname`, `ipv4` and `ipv6`. Other formats are annotations, as are a time's formats beside
        a `pattern`. A `duration` may have a sign and fractions.

        Only the validator applies the bounds of a `number`, a length or `format` beside a
        `pattern`, the constraints of a string in a call whose syntax is not JSON, and all other
        keywords.

        The grammar follows these conventions, and otherwise allows every valid value:

        - An object that declares properties gets no others without a keyword such as
          `additionalProperties`, and an array without `items` has exactly its `prefixItems`.
        - A function without `parameters`, or with only empty `properties`, takes no arguments.
        - Keywords such as `properties` imply a missing `type`.
        - Required properties come in their declared order, and undeclared ones last. Up to four
          optional properties may come anywhere, and more keep their order.
        - An integer is written in digits, and a time has up to 24 digits of a fraction. A leap
          second has an offset of whole hours.

        A schema applies to a last message of the assistant and its continuation together.
    ReasoningEffort:
      enum: [none, minimal, low, medium, high, xhigh, max]
      description: |
        If the model has only a switch, every effort but `none` turns reasoning on. Without a
        setting, the chat template's default applies. A setting that the model ignores gets 400.
    Hints:
      description: |
        The fields of OpenAI's SDKs that are accepted, never reach a home, and change no answer.
        Every other field of the SDKs takes effect, or gets a 400 that names it.
      oneOf:
        - enum: [user, safety_identifier, metadata, access_programs]
          description: They label a request. A `response` repeats the first three.
        - enum:
            - prompt_cache_retention
            - prompt_cache_options.ttl
            - prompt_cache_options.mode
            - prompt_cache_options.comparison_response_id
            - prompt_cache_breakpoint
          description: A home caches every prefix for as long as it has capacity.
        - enum: [prediction, background_options]
          description: They ask only for another speed or price.
        - enum: [stream_options.include_obfuscation]
          description: Chunks are never padded.
        - enum: [reasoning.summary, reasoning.generate_summary]
          description: A response has the whole reasoning as text.
        - enum: [tools.defer_loading, tools.async, tools.output_schema]
          description: The model sees every tool, and waits for each result.
        - enum:
            - input.id
            - input.status
            - input.phase
            - input.caller
            - input.async
            - input.encrypted_content
            - input.name
            - input.namespace
            - content.annotations
            - content.logprobs
          description: They annotate a replayed item. A name is a hint only on a call's output.

    ChatCompletion:
      type: object
      description: It equals what the SDKs assemble from the stream, and always has `usage`.
      required: [id, object, created, model, choices, usage, hearthline]
      properties:
        id: {type: string}
        object: {const: chat.completion}
        created: {type: integer}
        model: {type: string}
        system_fingerprint: {type: string}
        choices: {type: array, items: {$ref: "#/components/schemas/Choice"}}
        usage: {$ref: "#/components/schemas/ChatUsage"}
        hearthline: {$ref: "#/components/schemas/Position"}
    ChatChunk:
      type: object
      description: |
        After the first token, a chunk may hold the tokens of 50 ms, or of 100 ms once the stream is
        ahead of a human reader. A busy router sends fewer chunks. With `logprobs`, a chunk with the
        sequence number -1 comes first and has only the role. The usage chunk has no choices.
      required: [id, object, created, model, choices, hearthline]
      properties:
        id: {type: string}
        object: {const: chat.completion.chunk}
        created: {type: integer}
        model: {type: string}
        system_fingerprint: {type: string}
        choices: {type: array, items: {$ref: "#/components/schemas/Choice"}}
        usage: {$ref: "#/components/schemas/ChatUsage"}
        hearthline: {$ref: "#/components/schemas/Position"}
        hearthline_timing: {$ref: "#/components/schemas/Timing"}
    Choice:
      type: object
      description: |
        A completion has `message`, and a chunk has `delta`. For the stream helpers of the Node SDK,
        the last choice of an answer with reasoning also has the whole `message`. If that chunk has
        a delta, this choice is a second entry with index 0.
      required: [index]
      properties:
        index: {const: 0}
        message: {$ref: "#/components/schemas/Answer"}
        delta: {$ref: "#/components/schemas/Answer"}
        logprobs:
          type: [object, "null"]
          description: On llama-server, a character of several tokens has the `logprob` -9999.
        finish_reason:
          type: [string, "null"]
          description: An answer that ends within its reasoning or a tool call has `length`.
        stop_reason: {type: [string, integer, "null"]}
    Answer:
      type: object
      properties:
        role: {const: assistant}
        content: {type: [string, "null"]}
        refusal: {type: [string, "null"]}
        reasoning: {type: [string, "null"]}
        reasoning_content: {type: [string, "null"]}
        tool_calls: {type: array, items: {$ref: "#/components/schemas/ToolCall"}}
    ChatUsage:
      type: object
      required: [prompt_tokens, completion_tokens, total_tokens]
      properties:
        prompt_tokens: {type: integer}
        completion_tokens: {type: integer}
        total_tokens: {type: integer}
        prompt_tokens_details:
          type: object
          properties:
            cached_tokens: {$ref: "#/components/schemas/CachedTokens"}
        completion_tokens_details: &output_details
          type: object
          properties:
            reasoning_tokens: {type: integer}
    CachedTokens:
      type: integer
      description: |
        It counts only what the same tenant has sent to that GPU, and is rounded down to a multiple
        of 128. On vLLM it is 0 after a `stop` match beside tools, a schema, reasoning or `logprobs`.
    Position:
      type: object
      required: [attempt]
      properties:
        attempt: {type: integer, minimum: 1}
        sequence: {type: integer, minimum: -1, description: It counts from 0 in each attempt.}
    Timing:
      type: object
      description: |
        The parts of the time to the first token, in milliseconds. A stream has them in its usage
        chunk or its last event. A request that has changed routers has none.
      properties:
        socket_ms: {type: integer, description: The wait before the router read the request.}
        placement_ms: {type: integer, description: "The search for a GPU, with any forwarding."}
        network_ms: {type: integer, description: The round trip to the home.}
        home_ms: {type: integer, description: The home's queue and the prefill.}
        journal_ms: {type: integer, description: The wait for the commit.}

    ResponsesRequest:
      type: object
      description: |
        The router translates it to a `ChatRequest`, whose other fields it also accepts.

        These get 400 `unsupported_parameter`: `prompt`, `context_management`, `moderation`,
        `max_tool_calls`, `image`, `storage_routing`, `reasoning.context: "all_turns"`,
        `reasoning.mode: "pro"`, `reasoning.experimental`, `allowed_callers` without `direct`, log
        probabilities, files, hosted tools such as `web_search`, and a custom tool's grammar.
      required: [model]
      additionalProperties: true
      properties:
        <<: *common_request_fields
        input:
          oneOf: [type: string, $ref: "#/components/schemas/Items"]
        instructions:
          type: string
          description: |
            It becomes one system message together with all `system` and `developer` messages.
            Those that alone follow an answer become a message of the user.
        conversation:
          type: [string, object]
          description: |
            The ID of a conversation, or an object with that `id`. An input item is not appended
            again if it has a stored item's `id` and content. Nor is the start of the input, if it
            repeats the latest system messages, or the end of the conversation up to the model's
            last output or that output's tool results.
        previous_response_id:
          type: string
          description: |
            The request runs in that response's metro, unless the tenant is fixed to another, or
            that metro lacks the model or has no weight. The responses that it needs may have 4 MiB,
            with their unused items. It needs no object store while the previous turn is in the
            journal and started under ten minutes ago.
        background:
          type: boolean
          description: Answer with the status `in_progress` once the request is committed.
        max_output_tokens: {type: integer, minimum: 1}
        metadata: {$ref: "#/components/schemas/Metadata"}
        include:
          type: array
          items: {type: string}
          description: Log probabilities get 400, and every other value has no effect.
        tools:
          type: array
          maxItems: 512
          items:
            type: object
            description: The description of a namespace joins the system message.
            required: [type]
            additionalProperties: true
            properties:
              type: {enum: [function, namespace, custom]}
        tool_choice:
          oneOf: [enum: [auto, none, required], type: object]
        text:
          type: object
          properties:
            format:
              type: object
              required: [type]
              additionalProperties: true
              properties:
                type: {enum: [text, json_object, json_schema]}
                schema: {$ref: "#/components/schemas/JsonSchema"}
            verbosity: {enum: [low, medium, high]}
        reasoning:
          type: object
          properties:
            effort: {$ref: "#/components/schemas/ReasoningEffort"}
            context:
              enum: [auto, current_turn]
              description: |
                `auto` leaves earlier turns' reasoning to the chat template, and `current_turn`
                removes it.
        truncation:
          enum: [auto, disabled]
          default: disabled
          description: |
            `auto` removes the oldest messages until the prompt and the answer fit the context. It
            keeps the instructions, the user's last message, and each call with its results.
            The answer gets `max_output_tokens`, or without it an eighth of the context, and at most
            half. Messages go in steps of about a quarter of the rest, so that consecutive turns
            reuse a cached prefix. Stored turns stay whole.

            Where no count is possible, the router assumes 1.43 times its estimate. If the last
            message alone is too long, the reply is 400 `context_length_exceeded`. A router without
            homes truncates only if the catalogue has `context_tokens`.
    Items: {type: array, maxItems: 4096, items: {$ref: "#/components/schemas/Item"}}
    Item:
      type: object
      description: |
        An `item_reference` to a cancelled or unfinished answer gives the text that was streamed,
        and after its router's failure also what was generated until the adoption. Up to 1 MiB of
        the text of abandoned attempts is kept, unless the router and the home fail together.
        A reference to lost text gets 404 `item_not_found`.
      additionalProperties: true
      properties:
        type:
          default: message
          enum:
            - message
            - reasoning
            - item_reference
            - function_call
            - function_call_output
            - custom_tool_call
            - custom_tool_call_output
        id: {type: string}
        item_id: {type: string, description: The target of a listed `item_reference`.}
        status: {enum: [in_progress, completed, incomplete]}
        role: {enum: [system, developer, user, assistant]}
        content:
          type: [string, array]
          items: {$ref: "#/components/schemas/ContentPart"}
        call_id: {type: string}
        name: {type: string}
        arguments: {type: string}
        input: {type: string}
        output: {type: [string, array]}
        hearthline:
          type: object
          properties:
            is_continuation:
              type: boolean
              description: A later turn joins this item to the message that it continues.
    ContentPart:
      type: object
      required: [type]
      additionalProperties: true
      properties:
        type: {enum: [input_text, output_text, reasoning_text, refusal, input_image]}
        text: {type: string}
        refusal: {type: string}
        image_url: {type: string, description: "A `data:` URL."}
    Response:
      type: object
      description: |
        It has the effective sampling fields, and repeats another setting of its request only if
        that has at most 2 KiB of JSON. A larger `text.format` has an empty `schema`. Only `completed` and `incomplete` have output.
      required: [id, object, created_at, model, status, output, error, usage]
      properties:
        id: {type: string}
        object: {const: response}
        created_at: {type: integer}
        completed_at: {type: [integer, "null"]}
        model: {type: string}
        status: {enum: [in_progress, completed, incomplete, failed, cancelled]}
        background: {type: boolean}
        output: {type: array, items: {$ref: "#/components/schemas/Item"}}
        error:
          type: [object, "null"]
          properties:
            code: {enum: [invalid_prompt, server_error]}
            message: {type: string}
        incomplete_details:
          type: [object, "null"]
          properties:
            reason: {enum: [max_output_tokens, content_filter]}
        usage: {$ref: "#/components/schemas/ResponseUsage"}
        hearthline:
          type: object
          properties:
            attempt: {type: integer, minimum: 1}
            error_code: {$ref: "#/components/schemas/ErrorCode"}
        conversation: {type: [object, "null"], properties: {id: {type: string}}}
        previous_response_id: {type: [string, "null"]}
        instructions: {type: [string, "null"]}
        max_output_tokens: {type: [integer, "null"]}
        max_tool_calls: {type: "null"}
        metadata: {$ref: "#/components/schemas/Metadata"}
        parallel_tool_calls: {type: boolean}
        reasoning: {type: object}
        text: {type: object}
        tool_choice: {type: [string, object]}
        tools: {type: array, items: {type: object}}
        temperature: {type: number}
        top_p: {type: number}
        top_logprobs: {const: 0}
        frequency_penalty: {type: number}
        presence_penalty: {type: number}
        user: {type: [string, "null"]}
        safety_identifier: {type: [string, "null"]}
        prompt_cache_key: {type: [string, "null"]}
        service_tier: {enum: [default, flex]}
        store: {type: boolean}
        truncation: {enum: [auto, disabled]}
    ResponseUsage:
      type: [object, "null"]
      required: [input_tokens, output_tokens, total_tokens]
      properties:
        input_tokens: {type: integer}
        output_tokens: {type: integer}
        total_tokens: {type: integer}
        input_tokens_details:
          type: object
          properties:
            cached_tokens: {$ref: "#/components/schemas/CachedTokens"}
            cache_write_tokens: {const: 0}
        output_tokens_details: *output_details
    ResponseEvent:
      type: object
      description: |
        Every event after `response.created` names its attempt in `hearthline`. A final failure is
        `response.failed` and then `error`. Any other error, such as an abandoned attempt, is the
        `error` event alone, and repeats the last event's `sequence_number`.
      required: [type, sequence_number]
      properties:
        type:
          enum:
            - response.created
            - response.completed
            - response.incomplete
            - response.failed
            - response.output_item.added
            - response.output_item.done
            - response.content_part.added
            - response.content_part.done
            - response.output_text.delta
            - response.output_text.done
            - response.refusal.delta
            - response.refusal.done
            - response.reasoning_text.delta
            - response.reasoning_text.done
            - response.function_call_arguments.delta
            - response.function_call_arguments.done
            - response.custom_tool_call_input.delta
            - response.custom_tool_call_input.done
            - error
        sequence_number: {type: integer, minimum: -1}
        hearthline: {$ref: "#/components/schemas/Position"}
        hearthline_timing: {$ref: "#/components/schemas/Timing"}
        response: {$ref: "#/components/schemas/Response"}
        item: {$ref: "#/components/schemas/Item"}
        part: {$ref: "#/components/schemas/ContentPart"}
        item_id: {type: string}
        output_index: {type: integer}
        content_index: {type: integer}
        delta: {type: string}
        text: {type: string}
        refusal: {type: string}
        name: {type: string}
        arguments: {type: string}
        input: {type: string}
        logprobs: {type: array, maxItems: 0}
        error: {$ref: "#/components/schemas/Error"}
        code: {$ref: "#/components/schemas/ErrorCode"}
        message: {type: string}
        param: {type: [string, "null"]}
    Metadata:
      type: [object, "null"]
      maxProperties: 16
      propertyNames: {maxLength: 64}
      additionalProperties: {type: string, maxLength: 512}

    Model:
      type: object
      required: [id, object, created, owned_by]
      properties:
        id: {type: string}
        object: {const: model}
        created: {type: integer}
        owned_by: {type: string}
        name: {type: string}
        hugging_face_id: {type: string}
        quantization: {type: [string, "null"]}
        context_length: {type: [integer, "null"], description: It is null if it is unknown.}
        max_output_length: {type: [integer, "null"]}
        capabilities: {type: [array, "null"], items: {type: string}}
        input_modalities: {type: array, items: {type: string}}
        output_modalities: {type: array, items: {type: string}}
        supported_sampling_parameters: {type: array, items: {type: string}}
        supported_features: {type: array, items: {type: string}}
        pricing:
          type: object
          description: USD for each token, as decimal strings.
          properties:
            prompt: {type: string}
            input_cache_read: {type: string}
            completion: {type: string}
            image: {const: "0"}
            request: {const: "0"}

    FileRetention: {type: integer, minimum: 3600, maximum: 2592000, default: 2592000}
    File:
      type: object
      required: [id, object, bytes, created_at, expires_at, filename, purpose]
      properties:
        id: {type: string}
        object: {const: file}
        bytes: {type: integer}
        created_at: {type: integer}
        expires_at: {type: integer}
        filename: {type: string}
        purpose: {enum: [batch, batch_output]}
        status: {enum: [processed, error], description: "With `error`, its record is damaged."}
        status_details: {type: "null"}
    Batch:
      type: object
      required: [id, object, endpoint, input_file_id, status, created_at, request_counts]
      properties:
        id: {type: string}
        object: {const: batch}
        endpoint: {type: string}
        model: {type: [string, "null"]}
        input_file_id: {type: string}
        output_file_id: {type: [string, "null"]}
        error_file_id: {type: [string, "null"]}
        completion_window: {const: 24h}
        status:
          enum: [validating, in_progress, finalizing, cancelling, completed, failed, expired, cancelled]
        created_at: {type: integer}
        expires_at: {type: integer}
        in_progress_at: {type: [integer, "null"]}
        finalizing_at: {type: [integer, "null"]}
        cancelling_at: {type: [integer, "null"]}
        completed_at: {type: [integer, "null"]}
        failed_at: {type: [integer, "null"]}
        expired_at: {type: [integer, "null"]}
        cancelled_at: {type: [integer, "null"]}
        request_counts:
          type: object
          properties: {total: {type: integer}, completed: {type: integer}, failed: {type: integer}}
        usage: {$ref: "#/components/schemas/ResponseUsage"}
        metadata: {$ref: "#/components/schemas/Metadata"}
        errors:
          type: [object, "null"]
          description: Why the input file is invalid.
          properties:
            object: {const: list}
            data:
              type: array
              maxItems: 100
              items:
                type: object
                properties:
                  code: {type: string}
                  message: {type: string}
                  param: {type: [string, "null"]}
                  line: {type: [integer, "null"]}

    UsageResult:
      type: object
      description: A field by which the query does not group is null.
      required: [object, input_tokens, output_tokens, num_model_requests]
      properties:
        <<: &group_fields
          project_id: {type: [string, "null"]}
          api_key_id: {type: [string, "null"]}
          user_id: {type: "null"}
          api_source: {enum: [unlabeled, null]}
          completion_window: {enum: [unlabeled, null]}
        object: {const: organization.usage.completions.result}
        input_tokens: {type: integer}
        input_cached_tokens: {type: integer}
        input_uncached_tokens: {type: integer}
        output_tokens: {type: integer}
        num_model_requests: {type: integer}
        model: {type: [string, "null"]}
        batch: {type: [boolean, "null"]}
        service_tier: {enum: [default, flex, batch, null]}
    CostResult:
      type: object
      required: [object, amount, cost_nano_usd]
      properties:
        <<: *group_fields
        object: {const: organization.costs.result}
        amount: {type: object, properties: {value: {type: number}, currency: {const: usd}}}
        cost_nano_usd: {type: integer, description: The exact amount.}
        line_item: {type: [string, "null"]}
        model_family: {type: [string, "null"]}
    Name: {type: string, pattern: \S, maxLength: 256}
    Project:
      type: object
      required: [id, object, name, created_at, archived_at, status]
      properties:
        id: {type: string}
        object: {const: organization.project}
        name: {type: string}
        created_at: {type: integer}
        archived_at: {type: [integer, "null"]}
        status: {enum: [active, archived]}
    ServiceAccount:
      type: object
      required: [id, object, name, role, created_at]
      properties:
        id: {type: string}
        object: {const: organization.project.service_account}
        name: {type: string}
        role: {const: member}
        created_at: {type: integer}
        api_key:
          description: Only in the reply to the creation.
          oneOf: [$ref: "#/components/schemas/NewApiKey", type: "null"]
    NewApiKey:
      type: object
      required: [id, object, value]
      properties:
        <<: &key_fields
          id: {type: string, description: It is the `key_id` of the key's usage records.}
          name: {type: string}
          created_at: {type: integer}
          expires_at: {type: [integer, "null"], description: The router's clock decides the expiry.}
          spend_limit: {$ref: "#/components/schemas/OptionalSpendLimit"}
        object: {const: organization.project.service_account.api_key}
        value: {type: string, description: The key itself. No other reply has it.}
    ApiKey:
      type: object
      required: [id, object, redacted_value, status, owner]
      properties:
        <<: *key_fields
        object: {const: organization.project.api_key}
        redacted_value: {type: string}
        status: {enum: [active, inactive]}
        last_used_at: {type: "null"}
        owner_project_access: {const: active}
        owner:
          type: object
          description: It is empty for a key that the operator has created.
          properties:
            type: {const: service_account}
            service_account: {$ref: "#/components/schemas/ServiceAccount"}
    SpendLimit:
      type: object
      required: [currency, interval, threshold_amount]
      properties:
        currency: {const: USD}
        interval: {const: month}
        threshold_amount: {type: integer, minimum: 0, maximum: 100000000000, description: Cents.}
        object: {enum: [organization.spend_limit, project.spend_limit], readOnly: true}
        enforcement:
          type: object
          readOnly: true
          properties:
            status: {enum: [enforcing, inactive], description: "`enforcing` once it is reached."}
    OptionalSpendLimit:
      oneOf: [$ref: "#/components/schemas/SpendLimit", type: "null"]
    Rate:
      type: integer
      minimum: 1
      maximum: 1000000000000
      description: The maximum means that there is no limit, and setting it removes one.
    RateLimit:
      type: object
      description: Each rate is the lower of the project's and the operator's.
      required: [id, object, model, max_requests_per_1_minute, max_tokens_per_1_minute]
      properties:
        id: {type: string}
        object: {const: project.rate_limit}
        model: {type: string}
        max_requests_per_1_minute: {$ref: "#/components/schemas/Rate"}
        max_tokens_per_1_minute: {$ref: "#/components/schemas/Rate"}

    ErrorBody:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Error:
      type: object
      required: [code, message, type, param, is_transient]
      properties:
        code: {$ref: "#/components/schemas/ErrorCode"}
        message: {type: string}
        type: {enum: [invalid_request_error, authentication_error, rate_limit_error, server_error]}
        param: {type: [string, "null"], description: "The field, header or query parameter."}
        is_transient:
          type: boolean
          description: |
            The same call may succeed later, or through another router. It equals `x-should-retry`,
            except where a repeated POST without an `Idempotency-Key` could run twice, or would
            drop more images for `truncation: "auto"`.
        request_id: {type: string, description: Only an error about an accepted request has it.}
        attempt: {type: [integer, "null"]}
        next_attempt: {type: [integer, "null"], description: With `attempt_abandoned`.}
    ErrorCode:
      description: |
        `x-statuses` has a code's HTTP statuses, and `x-transient` its `is_transient`.
        `x-outcome` marks a code that can be a request's outcome, which every fetch then repeats.
      type: string
      oneOf:
        - const: invalid_json
          x-statuses: [400]
          description: The body is not a JSON object in UTF-8, or has over 128 levels of nesting.
        - const: invalid_request
          x-statuses: [400]
          x-outcome: true
          description: The value in `param` is invalid, or the engines have refused the request.
        - const: unsupported_parameter
          x-statuses: [400]
          description: Hearthline or the model lacks the feature in `param`.
        - const: unknown_parameter
          x-statuses: [400]
          description: The field in `param` is unknown.
        - const: usage_incomplete
          x-statuses: [400]
          description: The period starts before an upgrade. The message names the first valid time.
        - const: context_length_exceeded
          x-statuses: [400]
          x-outcome: true
          description: The prompt exceeds every context of the model.
        - const: previous_response_not_found
          x-statuses: [400]
          description: An earlier response is unavailable. The message names it.
        - const: storage_limit_exceeded
          x-statuses: [400, 429]
          description: The tenant's conversations (400) or files (429) are over their limit.
        - const: unknown_attempt
          x-statuses: [400]
          description: "`attempt` is higher than the current attempt."
        - const: engine_crashed
          x-statuses: [400]
          x-outcome: true
          description: Engines have repeatedly crashed while they ran the request.
        - const: invalid_output
          x-statuses: [400]
          x-outcome: true
          description: The answer violates its schema.
        - const: output_too_large
          x-statuses: [400]
          x-outcome: true
          description: |
            The output exceeds 4 MiB of text and engine fields, counting 8 more bytes for each
            chunk.
        - const: invalid_api_key
          x-statuses: [401]
          description: The key is missing, unknown, revoked or expired.
        - const: insufficient_permissions
          x-statuses: [403]
          description: The call has an API key on `/v1/organization`, or an admin key elsewhere.
        - const: origin_not_allowed
          x-statuses: [403]
          description: A browser's preflight comes from outside the router's `cors_origins`.
        - const: not_found
          x-statuses: [404]
          description: |
            The path is unknown, or the tenant has no such object under `/v1/organization`.
        - const: model_not_found
          x-statuses: [404]
          description: The model is not in the catalogue.
        - const: request_not_found
          x-statuses: [404]
          description: The tenant has no request with this ID.
        - const: conversation_not_found
          x-statuses: [404]
          description: The tenant has no conversation with this ID.
        - const: item_not_found
          x-statuses: [404]
          description: The tenant has no item with this ID, or its text was deleted or lost.
        - const: file_not_found
          x-statuses: [404]
          description: The tenant has no file with this ID.
        - const: batch_not_found
          x-statuses: [404]
          description: The tenant has no batch with this ID.
        - const: method_not_allowed
          x-statuses: [405]
          description: The `Allow` header lists the methods of the path.
        - const: request_body_timeout
          x-statuses: [408]
          x-transient: true
          description: The body did not arrive within 30 s.
        - const: request_pending
          x-statuses: [409]
          x-transient: true
          description: The request has no outcome within `wait`.
        - const: attempt_abandoned
          x-statuses: [409]
          description: The request has moved to another home, and continues as `next_attempt`.
        - const: request_cancelled
          x-statuses: [409]
          x-outcome: true
          description: The request was cancelled, or its client has left.
        - const: batch_not_cancellable
          x-statuses: [409]
          description: The batch has already ended.
        - const: request_deleted
          x-statuses: [410]
          description: The request was deleted.
        - const: request_expired
          x-statuses: [410]
          description: The request is past its retention.
        - const: request_lost
          x-statuses: [410]
          description: The request was lost in a recovery of the journal.
        - const: request_too_large
          x-statuses: [413, 429]
          description: |
            413 means a body above 1 MiB before or after decompression, or a request that the router
            encodes as over 4 MiB for the engine or 1.5 MiB of stored `input`. 429 means that the
            prompt alone exceeds a limit of tokens per minute.
        - const: unsupported_encoding
          x-statuses: [415]
          description: The `Content-Encoding` is not `gzip` or `deflate`.
        - const: idempotency_key_reused
          x-statuses: [422]
          description: The key was used with another body or endpoint.
        - const: fleet_busy
          x-statuses: [429]
          x-transient: true
          description: |
            No GPU can start the request within its deadline, the tenant holds its whole share, or
            the router or its journal is saturated.
        - const: crash_limit_exceeded
          x-statuses: [429]
          x-transient: true
          description: |
            Three recent requests of the tenant have crashed engines. It lasts a few minutes.
        - const: rate_limit_exceeded
          x-statuses: [429]
          x-transient: true
          description: |
            The tenant or the project is at a rate limit, or the tenant is above its share of a
            router.
        - const: organization_spend_limit_exceeded
          x-statuses: [409, 429]
          description: The tenant's spend limit is reached. With 409, it has ended the request.
        - const: project_spend_limit_exceeded
          x-statuses: [409, 429]
          description: The project's spend limit is reached. With 409, it has ended the request.
        - const: api_key_spend_limit_exceeded
          x-statuses: [409, 429]
          description: The key's spend limit is reached. With 409, it has ended the request.
        - const: change_limit_exceeded
          x-statuses: [429]
          description: The tenant has made too many changes to its account.
        - const: batch_limit_exceeded
          x-statuses: [429]
          description: The tenant has too many batches in the metro.
        - const: internal_error
          x-statuses: [500]
          x-transient: true
          description: The router has a bug, which it logs.
        - const: attempts_exhausted
          x-statuses: [502]
          x-outcome: true
          description: Every allowed attempt was lost.
        - const: journal_unavailable
          x-statuses: [503]
          x-transient: true
          description: |
            The journal has no majority, its commits take over 1 s, or it is near its quota.
        - const: archive_unavailable
          x-statuses: [503]
          x-transient: true
          description: The object store is down, and the call needs it.
        - const: tokenizer_unavailable
          x-statuses: [503]
          x-transient: true
          description: |
            A count or a truncation took over 5 s, or the router cannot read the model's tokenizer.
        - const: router_draining
          x-statuses: [503]
          x-transient: true
          description: |
            The router is stopping, and closes each connection after its reply. Use another.
        - const: router_stalled
          x-statuses: [503]
          x-transient: true
          description: |
            The router has just stalled for longer than the deadline of this request or of the one
            that it repeats, or had no time to ask a home within 800 ms, or was so late that an
            equal call got this call's turn. Use another.
        - const: metro_unavailable
          x-statuses: [503]
          x-transient: true
          description: |
            No router of the request's metro is reachable, or too few of the metros that store its
            `Idempotency-Key`.
        - const: owner_unreachable
          x-statuses: [503]
          x-transient: true
          description: |
            For 12 s this router has reached neither the request's router nor its home. Use another.
        - const: not_ready
          x-statuses: [503]
          x-transient: true
          description: |
            The router has just started (2 to 30 s, until its homes have linked) or resumed from a
            stall (2 s). Use another.
        - const: registry_stale
          x-statuses: [503]
          x-transient: true
          description: |
            The metro may not have received a new API key or model yet, as while the object store is
            down.
        - const: batch_unconfirmed
          x-statuses: [503]
          description: |
            The batch may have been created. List the batches before you retry, or use an
            `Idempotency-Key`.
        - const: turn_unconfirmed
          x-statuses: [503]
          description: |
            The turn may have started. List the conversation's items before you retry, or use an
            `Idempotency-Key`.
        - const: no_capacity
          x-statuses: [503]
          x-outcome: true
          description: |
            No GPU took a flex request by its deadline, or a moved one within its total time.
            Or the tenant's running answers exceeded the router's memory.
        - const: request_not_acknowledged
          x-statuses: [503]
          x-outcome: true
          description: |
            It ends a request that was committed, but whose call was refused and got no ID.
            The request keeps no text, and is not billed.
        - const: request_timeout
          x-statuses: [504]
          x-outcome: true
          description: The request ran for longer than its total time.
