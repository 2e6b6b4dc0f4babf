"""Holds openapi.yaml against the protobuf schema, and against what running nodes accept and answer.

Usage: check_openapi.py API OTHER_API SIGNED_REQUEST
The first node must keep statements, and the other must not.
"""

import json
import re
import sys
import urllib.error
import urllib.request
from pathlib import Path

import openapi_spec_validator
import yaml
from jsonschema import Draft202012Validator

FOLDER = Path(__file__).parent
SPEC = yaml.safe_load((FOLDER / "openapi.yaml").read_text())
SCHEMAS = SPEC["components"]["schemas"]
PROTO = re.sub(r"//.*", "", (FOLDER / "epochal/v1/epochal.proto").read_text())
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def expect(found, wanted, what):
    if found != wanted:
        sys.exit(f"openapi.yaml is wrong about {what}: {found} is not {wanted}")


def resolve(node):
    if "$ref" not in node:
        return node
    _, _, kind, name = node["$ref"].split("/")
    return SPEC["components"][kind][name]


def validate(value, schema):
    Draft202012Validator({**schema, "components": SPEC["components"]}).validate(value)


def proto_fields(message):
    """The type of each of a message's own fields, by name."""
    indent = re.search(rf"^( *)message {message} {{", PROTO, re.M)[1]
    body = re.search(rf"message {message} {{(.*?)^{indent}}}", PROTO, re.M | re.S)[1]
    return {name: kind for kind, name in re.findall(rf"^{indent}  (\w[\w ]*) (\w+) = \d+;", body, re.M)}


def proto_type(schema):
    """The protobuf type whose JSON form the schema describes."""
    if schema.get("type") == "array":
        return "repeated " + proto_type(schema["items"])
    name = schema.get("type") or schema["$ref"].split("/")[-1]
    scalars = {
        "Uint64": "uint64",
        "Uint32": "uint32",
        "Base64": "bytes",
        "Sender": "string",
        "boolean": "bool",
    }
    return scalars.get(name, name)


def check_against_proto():
    methods = re.findall(r"rpc (\w+)\(\w+\) returns \(\w+\)", PROTO)
    paths = {"/v1/" + re.sub("(?<=.)([A-Z])", r"_\1", method).lower() for method in methods}
    expect(set(SPEC["paths"]), paths, "the methods")
    expect(
        SCHEMAS["Problem"]["properties"]["code"]["enum"],
        re.findall(r"(\w+) = [1-9]\d*;", PROTO.split("enum Code")[1].split("}")[0]),
        "the codes",
    )
    for name, schema in SCHEMAS.items():
        if "properties" in schema and name not in ("ProblemResponse", "Failure"):
            # An answer with a problem has another status, and so another schema. JSON has a code by its name.
            wanted = {
                field: kind.removeprefix("optional ").replace("Code", "string")
                for field, kind in proto_fields(name).items()
                if kind != "Problem"
            }
            expect({field: proto_type(each) for field, each in schema["properties"].items()}, wanted, name)


def call(api, method, fields, status, code=None):
    """Makes a call that must get this status, and checks the response against what is described for that."""
    [(verb, operation)] = SPEC["paths"][f"/v1/{method}"].items()
    body = json.dumps(fields).encode() if verb == "post" else None
    try:
        response = HTTP.open(urllib.request.Request(f"{api}/v1/{method}", body), timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    answer = json.load(response)
    expect(
        (response.status, answer.get("problem", {}).get("code")), (status, code), f"{method} with {fields}"
    )
    described = resolve(operation["responses"][str(status)])
    schema = described["content"][response.headers["Content-Type"]]["schema"]
    validate(answer, schema)
    for name, header in described.get("headers", {}).items():
        validate(json.loads(response.headers[name]), resolve(header)["schema"])
    if code:
        expect(f"`{code}`" in described["description"], True, f"the status of {code}")
    else:
        expect(set(answer), set(resolve(schema)["properties"]), f"the fields of {method}'s answer")
    return answer


def check_against_nodes(api, other_api, request):
    for path, item in SPEC["paths"].items():
        method = path.removeprefix("/v1/")
        if "post" not in item:
            call(api, method, None, 200)
            continue
        content = item["post"]["requestBody"]["content"]["application/json"]
        # Only a request that was signed for this network can be submitted, so that method has no example.
        example = content.get("example", {"request": request})
        schema = resolve(content["schema"])
        zeros = {"uint64": "0", "uint32": 0, "bool": False}
        complete = {
            name: zeros.get(proto_type(each), "") for name, each in schema["properties"].items()
        } | example
        validate(complete, schema)
        call(api, method, complete, 200)
        call(api, method, {name: example[name] for name in schema.get("required", [])}, 200)
        call(api, method, {**example, "unknown": 1}, 400, "MALFORMED")
        for required in schema.get("required", []):
            call(api, method, {name: example[name] for name in example if name != required}, 400, "MALFORMED")

    lines = call(api, "get_statement", {"account": 1, "min_position": 1}, 200)["lines"]
    expect(bool(lines), True, "whether a statement has lines to check")
    call(api, "get_receipt", {"sender": "client:0", "sequence": "1000"}, 404, "NOT_FOUND")
    call(api, "get_log", {"from": "1000000"}, 503, "NOT_YET")
    for method in ("get_statement", "get_feed", "get_accounts"):
        call(other_api, method, {}, 404, "NO_STATEMENTS")


if __name__ == "__main__":
    openapi_spec_validator.validate(SPEC)
    check_against_proto()
    check_against_nodes(*sys.argv[1:])
    print(f"The {len(SPEC['paths'])} methods are as openapi.yaml describes them.")
