"""The file of named callers that nodes get in a run with the fault `greedy`. Only its turning caller changes."""
import os
from pathlib import Path


def token_of(caller, generation=0):
    return f"token-of-{caller}-{generation:08}"


def write_callers(folder, generation=0):
    """Replaces the file in one step. The turning caller has the tokens of this generation and of the next."""
    turning = [token_of("turning", generation), token_of("turning", generation + 1)]
    callers = {"dispatch": [token_of("dispatch")], "greedy": [token_of("greedy")], "turning": turning}
    text = "".join(
        f'[[caller]]\nname = "{name}"\ntokens = {tokens}\nmay = ["query"]\n' for name, tokens in callers.items()
    )
    Path(folder, "callers.new").write_text(text)
    os.replace(f"{folder}/callers.new", f"{folder}/callers.toml")
    return f"{folder}/callers.toml"
