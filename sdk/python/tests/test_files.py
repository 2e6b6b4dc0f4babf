"""A file as people really save it gives the same result as a clean one, or a message that names the cause."""

import re
from pathlib import Path

import pytest
from conftest import Json
from vectors import FILES

from epochal import LightClient, Malformed, Profile, SecretKey
from epochal.access import audience, certificates_for, token_for

URLS = ["https://a:1", "https://b:1", "https://c:1"]
CREDENTIAL = "epochal-credential-" + "07" * 32


def part_for(url: str, content: bytes) -> str | None:
    """An endpoint that lacks a label is refused, and so has no certificate."""
    try:
        return certificates_for(url, content)
    except Malformed as error:
        if f"add the line `endpoint: {url}`" not in str(error):
            raise
        return ""


@pytest.mark.parametrize("case", FILES["certificates"], ids=lambda case: case["name"])
def test_certificates_are_for_the_endpoint_that_their_label_names_or_the_file_is_refused(case: Json) -> None:
    content = case["text"].encode(case.get("encoding", "utf-8"))
    if isinstance(case["accepted"], str):
        with pytest.raises(Malformed, match=case["accepted"]):
            certificates_for(URLS[0], content)
    else:
        parts = [part_for(url, content) for url in URLS]
        bodies = [None if pem is None else re.findall("BEGIN CERTIFICATE-----\n(.*)\n", pem) for pem in parts]
        assert bodies == case["accepted"]


@pytest.mark.parametrize("case", FILES["endpoints"], ids=lambda case: case["url"])
def test_an_endpoint_has_the_same_audience_as_in_the_other_sdks(case: Json) -> None:
    assert audience(case["url"]) == case["audience"]


@pytest.mark.parametrize("case", FILES["trust_files"], ids=lambda case: case["name"])
def test_a_trust_file_of_the_first_release_opens(case: Json, tmp_path: Path) -> None:
    (tmp_path / "trust").write_bytes(bytes.fromhex(case["hex"]))
    assert LightClient.load(tmp_path / "trust").latest.digest.hex() == case["latest"]


def read_all(
    folder: Path, encoding: str = "utf-8", newline: str = "\n", only: str = ""
) -> tuple[Profile, bytes]:
    profile = "# Zürich\nendpoints = ['https://a:1']\ntoken_file = 'token'\n"
    for name, text in {"profile": profile, "token": CREDENTIAL + "\n", "key": "01" * 32 + "\n"}.items():
        (folder / name).write_text(text, encoding if only in ("", name) else "utf-8", newline=newline)
    return Profile.read(folder / "profile"), SecretKey.read(folder / "key").public


def test_a_byte_order_mark_and_windows_line_ends_change_no_profile_token_or_key(tmp_path: Path) -> None:
    assert read_all(tmp_path, "utf-8-sig", "\r\n") == read_all(tmp_path)


@pytest.mark.parametrize("name", ["profile", "token", "key"])
@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le"])
def test_a_file_in_utf_16_is_named(tmp_path: Path, name: str, encoding: str) -> None:
    with pytest.raises(Malformed, match=f"{name} is not text in UTF-8"):
        read_all(tmp_path, encoding, only=name)


def test_a_credential_is_never_sent_however_an_editor_saved_it() -> None:
    saved = token_for(URLS[0], f"\ufeff {CREDENTIAL}\r\n", is_first=True)
    assert saved == token_for(URLS[0], CREDENTIAL, is_first=True)
