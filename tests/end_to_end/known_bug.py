"""Marks one expectation as expected to fail. Unlike unittest.expectedFailure, no other error passes for the bug."""


def expect_known_bug(name, right):
    """`right` says whether the product did the right thing, despite the open bug in journal/bugs/NAME.md.

    The test fails once it does.
    """
    gone = f"The known bug {name} is gone. Expect the right behaviour, and update the known issues."
    assert not right, gone
    print(f"Expected failure: {name}")
