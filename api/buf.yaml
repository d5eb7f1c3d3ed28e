version: v2
lint:
  use: [STANDARD]
  # Services have no suffix, and some calls share their messages.
  except: [SERVICE_SUFFIX, RPC_REQUEST_RESPONSE_UNIQUE, RPC_REQUEST_STANDARD_NAME, RPC_RESPONSE_STANDARD_NAME]
  ignore_only:
    # A TraceStage is an index, so its zero value is a real stage.
    ENUM_ZERO_VALUE_SUFFIX: [parakv/v1/tracing.proto]
