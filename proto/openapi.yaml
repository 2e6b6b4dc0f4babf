openapi: 3.1.0
info:
  title: Epochal
  version: "1"
  summary: The JSON form of the client API, which every node serves.
  description: |
    **A node may be Byzantine.** The plain fields of a response are unverified. Only the Base64 fields can be verified, as
    `docs/reference/formats.md` describes, and a payment is saved only when its receipt has been. A client that is generated from this file
    verifies nothing, so use an SDK to move money.

    No status but 200 proves anything about a request: it may yet settle by way of another node. Send the same bytes again, and
    never sign the same payment under a new sequence until a receipt shows that the old one went to something else.

    In a call, a field that is left out is zero or empty. The streaming methods are in `epochal.proto` alone.
  license:
    name: Apache-2.0
    identifier: Apache-2.0
externalDocs:
  url: ../docs/reference/api.md
servers:
  - url: http://127.0.0.1:7200
    description: The first validator of `epochal localnet`, which needs no token.
security:
  - token: []

paths:
  /v1/submit:
    post:
      operationId: submit
      summary: Submit a signed request
      description: |
        It answers once the request has an entry. Sending the same bytes again, to any node in any epoch, returns that same
        entry. If another request used the sequence, the receipt is that request's, so compare them. A refusal by the ledger is an
        `outcome`, with status 200.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SubmitRequest"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ReceiptResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_receipt:
    post:
      operationId: getReceipt
      summary: Look up the receipt of a sequence
      description: |
        `NOT_FOUND` does not prove that the sequence will get no entry.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetReceiptRequest"}
            example: {sender: "client:0", sequence: "0", min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ReceiptResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_balance:
    post:
      operationId: getBalance
      summary: Read an account or a currency
      description: |
        An account that does not exist is no problem: the answer proves that there is none.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetBalanceRequest"}
            example: {account: "1", min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BalanceResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_log:
    post:
      operationId: getLog
      summary: Read a page of the log
      description: |
        At the head of the log it waits half a second, and then says `NOT_YET`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetLogRequest"}
            example: {from: "1", limit: 100}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LogResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_statement:
    post:
      operationId: getStatement
      summary: Read a page of an account's statement
      description: |
        Only a node that keeps statements can answer.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetStatementRequest"}
            example: {account: "1", from: "1", limit: 50, min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StatementResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_feed:
    post:
      operationId: getFeed
      summary: Read the entries that name any of a client's accounts
      description: |
        Only a node that keeps statements can answer. Resume from one past the last entry that you have verified.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetFeedRequest"}
            example: {client: 0, from: "1", min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FeedResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_accounts:
    post:
      operationId: getAccounts
      summary: List a client's accounts
      description: |
        Only a node that keeps statements can answer. Go on from one past the last number, until a page is empty.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetAccountsRequest"}
            example: {client: 0, min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AccountsResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_checkpoints:
    post:
      operationId: getCheckpoints
      summary: Fetch a page of checkpoints
      description: |
        A light client needs them to follow the committee from epoch to epoch.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetCheckpointsRequest"}
            example: {from_epoch: "0"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CheckpointsResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_sequence:
    post:
      operationId: getSequence
      summary: Ask which sequences a sender has used
      description: |
        A proof may be old. If you sign under a sequence that a node gave, hedge the signature.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetSequenceRequest"}
            example: {sender: "client:0", min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SequenceResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_directory:
    post:
      operationId: getDirectory
      summary: Read the members' endpoints, BICs and encryption keys
      description: |
        A page has the listings of up to 64 members, and the overseer.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetDirectoryRequest"}
            example: {from_member: 0, min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DirectoryResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_records:
    post:
      operationId: getRecords
      summary: Read some of the ledger's own records
      description: |
        Allowances, approval rules and the queue are read from these.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetRecordsRequest"}
            example: {from: "0", count: 16, min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RecordsResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_currency:
    post:
      operationId: getCurrency
      summary: Ask for an account's currency
      description: |
        It has no proof, and is for a credential that may only pay.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetCurrencyRequest"}
            example: {account: "1", min_position: "1"}
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CurrencyResponse"}
        "400": {$ref: "#/components/responses/Rejected"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/get_status:
    get:
      operationId: getStatus
      summary: Ask how the node is
      description: 'The answer has no proof. It can be asked for with POST too, where the body `{"brief": true}` leaves `detail` empty.'
      responses:
        "200":
          description: The node's answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StatusResponse"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "429": {$ref: "#/components/responses/Busy"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: From the node's operator. It lets its holder read the ledger and submit; moving money takes the owner's key too.

  headers:
    RetryAfter:
      description: In how many seconds to send the call again.
      required: true
      schema: {type: integer, minimum: 1}

  responses:
    Rejected:
      description: "`MALFORMED`, `BAD_SIGNATURE`, `UNKNOWN_SENDER` or `WRONG_KEY`. It is not worth repeating unchanged."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ProblemResponse"}
    Unauthenticated:
      description: The token is missing, or not in this node's config.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Failure"}
    Forbidden:
      description: "`FORBIDDEN`."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ProblemResponse"}
    NotFound:
      description: "`NOT_FOUND` or `NO_STATEMENTS`."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ProblemResponse"}
    TooSlow:
      description: The body was not sent whole in time.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Failure"}
    Busy:
      description: "`BUSY`, or the credential has used its quota of connections or memory."
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/json:
          schema:
            anyOf:
              - $ref: "#/components/schemas/ProblemResponse"
              - $ref: "#/components/schemas/Failure"
    Unavailable:
      description: "`BEYOND_WINDOW`, `NO_QUORUM`, `CATCHING_UP`, `NOT_YET` or `HISTORY_MISSING`."
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ProblemResponse"}

  schemas:
    Uint64:
      type: string
      format: uint64
      pattern: "^[0-9]{1,20}$"
      description: An unsigned number of 64 bits, in decimal. A call may also give it as a JSON number.
    Uint32:
      type: integer
      format: int64
      minimum: 0
      maximum: 4294967295
    Base64:
      type: string
      contentEncoding: base64
      pattern: "^[A-Za-z0-9+/]*={0,2}$"
    Sender:
      type: string
      pattern: "^(client|operator|governor):[0-9]+$"
      examples: ["client:7"]

    SubmitRequest:
      type: object
      additionalProperties: false
      required: [request]
      properties:
        request:
          $ref: "#/components/schemas/Base64"
          description: A signed request, of at most 49,152 bytes.
        tag:
          $ref: "#/components/schemas/Uint64"
          description: The caller's own. It comes back with the answer.
        waited_ms:
          $ref: "#/components/schemas/Uint32"
          deprecated: true
          description: It is ignored.
    GetReceiptRequest:
      type: object
      additionalProperties: false
      required: [sender]
      properties:
        sender:
          $ref: "#/components/schemas/Sender"
        sequence:
          $ref: "#/components/schemas/Uint64"
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. A node that is behind it never says `NOT_FOUND`.
        through:
          $ref: "#/components/schemas/Uint64"
          description: If this is above `sequence`, the call is for the lowest used sequence from that one through this.
    GetBalanceRequest:
      type: object
      additionalProperties: false
      properties:
        account:
          $ref: "#/components/schemas/Uint64"
          description: An account's number, or 2^48 + i for the i-th currency, whose supply is then the `balance`.
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. The answer is never older.
        tag:
          $ref: "#/components/schemas/Uint64"
          description: The caller's own. It comes back with the answer.
        linearizable:
          type: boolean
          description: The node first asks a quorum, so the answer has all that was final when the call began.
    GetLogRequest:
      type: object
      additionalProperties: false
      required: [from]
      properties:
        from:
          $ref: "#/components/schemas/Uint64"
          description: The first position wanted, from 1.
        limit:
          $ref: "#/components/schemas/Uint32"
          description: At most this many entries, or 0 for as many as fit.
    GetStatementRequest:
      type: object
      additionalProperties: false
      properties:
        account:
          $ref: "#/components/schemas/Uint64"
        from:
          $ref: "#/components/schemas/Uint64"
          description: The first position wanted, from 1.
        limit:
          $ref: "#/components/schemas/Uint32"
          description: At most this many entries, or 0 for as many as fit.
        reference:
          type: string
          pattern: "^([0-9a-fA-F]{32})?$"
          description: If it is given, only the movements with this reference are listed.
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. The answer is never older.
        shares_proof:
          type: boolean
          description: The node may give `entries` in place of `postings` and `lines`.
        since:
          $ref: "#/components/schemas/Uint64"
          description: A time in microseconds since 1970. If the account has entries from `from` on that are earlier, the page begins with the last of them.
    GetFeedRequest:
      type: object
      additionalProperties: false
      properties:
        client:
          $ref: "#/components/schemas/Uint32"
        from:
          $ref: "#/components/schemas/Uint64"
          description: The first position wanted, from 1.
        limit:
          $ref: "#/components/schemas/Uint32"
          description: At most this many entries, or 0 for as many as fit.
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. The answer is never older.
        accepts_lacking:
          type: boolean
          description: If the node lacks the page's first entry, give `lacking` in place of `HISTORY_MISSING`.
        shares_proof:
          type: boolean
          description: The node may give `items` and `entries` in place of `notices`.
        items_only:
          type: boolean
          description: Give only `items`.
        wait_ms:
          $ref: "#/components/schemas/Uint32"
          description: If there is nothing new, hold the call for up to this long, and at most 4 s, and answer as soon as there is.
    GetAccountsRequest:
      type: object
      additionalProperties: false
      properties:
        client:
          $ref: "#/components/schemas/Uint32"
        from:
          $ref: "#/components/schemas/Uint64"
          description: The lowest account number wanted.
        limit:
          $ref: "#/components/schemas/Uint32"
          description: At most this many accounts, or 0 for as many as fit.
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. The answer is never older.
    GetCheckpointsRequest:
      type: object
      additionalProperties: false
      properties:
        from_epoch:
          $ref: "#/components/schemas/Uint64"
          description: The first epoch wanted. Genesis is the checkpoint of epoch 0.
    GetSequenceRequest:
      type: object
      additionalProperties: false
      required: [sender]
      properties:
        sender:
          $ref: "#/components/schemas/Sender"
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. The answer is never older.

    GetDirectoryRequest:
      type: object
      additionalProperties: false
      properties:
        from_member:
          $ref: "#/components/schemas/Uint32"
          description: The member whose listing comes first.
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. The answer is never older.

    GetRecordsRequest:
      type: object
      additionalProperties: false
      properties:
        from:
          $ref: "#/components/schemas/Uint64"
          description: The address of the first record. All must be below 2^40, where the accounts begin.
        count:
          $ref: "#/components/schemas/Uint32"
          description: At most 1,024, which is also what 0 stands for.
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. The answer is never older.

    GetCurrencyRequest:
      type: object
      additionalProperties: false
      properties:
        account:
          $ref: "#/components/schemas/Uint64"
        min_position:
          $ref: "#/components/schemas/Uint64"
          description: The highest position that the caller has seen. The answer is never older.

    ReceiptResponse:
      type: object
      required: [epoch, position, tag, receipt, outcome]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The entry's.
        tag:
          $ref: "#/components/schemas/Uint64"
          description: The call's.
        receipt:
          $ref: "#/components/schemas/Base64"
          description: A `Receipt`.
        outcome:
          type: string
          description: "`done`, `insufficient_funds` or another of the outcomes in `docs/reference/api.md`."
    BalanceResponse:
      type: object
      required: [epoch, position, proof, exists, balance, currency, owner, tag, debits_frozen, credits_frozen, freeze_proof, freeze_leaves]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: That of the commit proof.
        proof:
          $ref: "#/components/schemas/Base64"
          description: A `Balance`.
        exists:
          type: boolean
        balance:
          $ref: "#/components/schemas/Uint64"
          description: What can be spent, in minor units.
        currency:
          type: string
        owner:
          $ref: "#/components/schemas/Uint32"
          description: The client that may spend it.
        tag:
          $ref: "#/components/schemas/Uint64"
          description: The call's.
        debits_frozen:
          type: boolean
          description: Whether its bank or the governors have stopped money from leaving.
        credits_frozen:
          type: boolean
          description: Whether they have stopped money from arriving.
        freeze_proof:
          type: array
          items:
            $ref: "#/components/schemas/Base64"
          description: For an account that exists, the three `LeafProof`s that show the governors' freeze.
        freeze_leaves:
          type: array
          items:
            $ref: "#/components/schemas/Uint32"
          description: Empty, except in gRPC's batches.
    LogResponse:
      type: object
      required: [epoch, position, page, next]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: That of the commit proof.
        page:
          $ref: "#/components/schemas/Base64"
          description: A `LogPage`.
        next:
          $ref: "#/components/schemas/Uint64"
          description: The position to ask for next.
    StatementResponse:
      type: object
      required: [epoch, position, postings, lines, next]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The position as of which the page is whole.
        postings:
          $ref: "#/components/schemas/Base64"
          description: A list of `Posting`s. They prove each entry, but neither the balances nor that no entry is left out.
        lines:
          type: array
          items:
            $ref: "#/components/schemas/Line"
        next:
          $ref: "#/components/schemas/Uint64"
          description: The position to ask for next, or 0 if this is the last page.
        entries:
          $ref: "#/components/schemas/Base64"
          description: No bytes, or else the page, as a `ScatteredEntries` and then its `CommitProof`.
        lines_left:
          $ref: "#/components/schemas/Uint64"
          description: How many lines the account has from the start of the page through `position`. Nothing proves it.
    Line:
      type: object
      required: [position, debit, credit, balance, kind, time, index]
      properties:
        position:
          $ref: "#/components/schemas/Uint64"
        debit:
          $ref: "#/components/schemas/Uint64"
        credit:
          $ref: "#/components/schemas/Uint64"
        balance:
          $ref: "#/components/schemas/Uint64"
          description: The account's, after this line.
        other_account:
          $ref: "#/components/schemas/Uint64"
          description: Absent for money that was issued or redeemed, and for stake.
        reference:
          type: string
          pattern: "^[0-9a-f]{32}$"
          description: Absent for stake.
        kind:
          type: string
          enum: [transfer, return, issue, redeem, hold, accept, reject, expire, bond, withdraw, message, net_credit, net_debit]
        hold:
          $ref: "#/components/schemas/Uint64"
          description: The hold that it is a step or a leg of, if any.
        time:
          $ref: "#/components/schemas/Uint64"
          description: In microseconds since 1970.
        index:
          $ref: "#/components/schemas/Uint32"
          description: With `position`, the line's id, which a return names.
    FeedResponse:
      type: object
      required: [epoch, position, notices, proof]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The commit proof's.
        notices:
          $ref: "#/components/schemas/Base64"
          description: A list of `Notice`s. If there are no `items` or `lacking`, it is empty only if there is nothing new.
        proof:
          $ref: "#/components/schemas/Base64"
          description: A `ListProof`. It proves whose the accounts are, and that no entry is left out.
        lacking:
          $ref: "#/components/schemas/Base64"
          description: No bytes, or else the page, as a list of `Item`s whose entries the node lacks. Pass only those that the ledger proves to be waived.
        items:
          $ref: "#/components/schemas/Base64"
          description: No bytes, or else the page, as a list of `Item`s.
        entries:
          $ref: "#/components/schemas/Base64"
          description: A `ScatteredEntries` with the entry of each of the `items`, under the proof's commit proof.
        items_left:
          $ref: "#/components/schemas/Uint64"
          description: How many items follow the page. Nothing proves it.
        lost_until:
          $ref: "#/components/schemas/Uint64"
          description: With `HISTORY_MISSING` and a `proof`, if the entry at `from` is lost, the first position after it that is not.
    AccountsResponse:
      type: object
      required: [epoch, position, accounts, proof]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The commit proof's.
        accounts:
          type: array
          items:
            $ref: "#/components/schemas/Uint64"
          description: In ascending order.
        proof:
          $ref: "#/components/schemas/Base64"
          description: A `ListProof`. It proves that they are the client's, and that none is left out.
    CheckpointsResponse:
      type: object
      required: [epoch, position, checkpoints, caught_up, owner]
      properties:
        owner:
          type: string
          description: Whose node this is, as `member N of NETWORK` or `nobody`. It is empty until the node knows.
        caught_up:
          type: boolean
          description: Whether the node is caught up. If it is not, later epochs may have closed than `epoch` suggests.
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The node's latest.
        checkpoints:
          type: array
          items:
            $ref: "#/components/schemas/Base64"
          description: Consecutive `CertifiedCheckpoint`s. There are none if that epoch has not closed.
    RecordsResponse:
      type: object
      required: [epoch, position, records]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
        records:
          $ref: "#/components/schemas/Base64"
          description: A `Records`.

    CurrencyResponse:
      type: object
      required: [epoch, position, currency]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
        currency:
          type: string
          description: Empty if there is no such account.

    DirectoryResponse:
      type: object
      required: [epoch, position, page]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The commit proof's.
        page:
          $ref: "#/components/schemas/Base64"
          description: A `DirectoryPage`.

    SequenceResponse:
      type: object
      required: [epoch, position, floor, next, proof]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The commit proof's.
        floor:
          $ref: "#/components/schemas/Uint64"
          description: The lowest unused sequence.
        next:
          $ref: "#/components/schemas/Uint64"
          description: One above the highest used.
        proof:
          $ref: "#/components/schemas/Base64"
          description: A `SlotProof` of the sender's window.
    StatusResponse:
      type: object
      required: [epoch, position, network, checkpoint, view, leader, role, serving, ready, detail]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The node's latest.
        network:
          type: string
          pattern: "^[0-9a-f]{64}$"
          description: The network's id.
        checkpoint:
          type: string
          pattern: "^[0-9a-f]{64}$"
          description: The digest of the checkpoint that began this epoch.
        view:
          $ref: "#/components/schemas/Uint64"
        leader:
          $ref: "#/components/schemas/Uint32"
          description: The member that leads the view.
        role:
          type: string
          description: Such as `voting` or `observing`.
        ready:
          type: boolean
          description: Whether the node is serving, and is not a validator that has yet to fetch history which the others hold.
        serving:
          type: boolean
          description: Whether the node has a recent certificate, and answers clients.
        detail:
          type: string
          contentMediaType: application/json
          description: For people. Its fields may change.

    ProblemResponse:
      type: object
      description: It also has the other fields of the method's answer, which mean nothing here, except for `tag`.
      required: [epoch, position, problem]
      properties:
        epoch:
          $ref: "#/components/schemas/Uint64"
        position:
          $ref: "#/components/schemas/Uint64"
          description: The node's latest.
        problem:
          $ref: "#/components/schemas/Problem"
    Problem:
      type: object
      description: Why there is no answer. It proves nothing.
      required: [code, message, retry_after_ms, pending]
      properties:
        code:
          type: string
          enum:
            - MALFORMED
            - BAD_SIGNATURE
            - UNKNOWN_SENDER
            - WRONG_KEY
            - NOT_FOUND
            - FORBIDDEN
            - NO_STATEMENTS
            - BEYOND_WINDOW
            - BUSY
            - NO_QUORUM
            - CATCHING_UP
            - NOT_YET
            - HISTORY_MISSING
        message:
          type: string
        retry_after_ms:
          $ref: "#/components/schemas/Uint32"
          description: It is 0 if the call should not be repeated.
        pending:
          type: boolean
          description: With `BUSY` or `NO_QUORUM`, whether the node admitted the call and still holds it.
    Failure:
      type: object
      description: The call failed before it reached a method.
      required: [error]
      properties:
        error:
          type: string
