"""A grammar for `json_object` that allows every number, unlike llama-server's own for a schema."""

JSON_OBJECT_GRAMMAR = r"""
root ::= object
object ::= "{" space (member ("," space member)*)? "}"
member ::= string space ":" space value
array ::= "[" space (value ("," space value)*)? "]"
value ::= (object | array | string | number | "true" | "false" | "null") space
string ::= "\"" ([^"\\\x00-\x1F] | "\\" (["\\/bfnrt] | "u" [0-9a-fA-F]{4}))* "\""
number ::= "-"? ("0" | [1-9] [0-9]*) ("." [0-9]+)? ([eE] [-+]? [0-9]+)?
space ::= | " " | "\n"{1,2} [ \t]{0,20}
"""
