"""A file as people really save it gives the same result as a clean one, or a message that names the cause."""

from pathlib import Path

import pytest
from conftest import Json
from vectors import FILES

from epochal import LightClient, Malformed, Profile, SecretKey, open_key

CREDENTIAL = "epochal-credential-" + "07" * 32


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


@pytest.mark.parametrize("name", ["profile", "token"])
def test_a_profile_or_a_token_in_utf_16_is_read_if_its_mark_says_so(tmp_path: Path, name: str) -> None:
    assert read_all(tmp_path, "utf-16", only=name) == read_all(tmp_path)


@pytest.mark.parametrize(
    ("name", "encoding"), [("key", "utf-16"), *((name, "utf-16-le") for name in ["profile", "token", "key"])]
)
def test_any_other_file_in_utf_16_is_named(tmp_path: Path, name: str, encoding: str) -> None:
    with pytest.raises(Malformed, match=f"{name}(: it)? is not (text )?in UTF-8"):
        read_all(tmp_path, encoding, only=name)


def test_a_missing_file_and_an_unknown_setting_are_named(tmp_path: Path) -> None:
    for read in Profile.read, open_key, LightClient.load:
        with pytest.raises(FileNotFoundError, match="absent"):
            read(tmp_path / "absent")
    (tmp_path / "profile").write_text("trust_fiel = 'a'")
    with pytest.raises(Malformed, match="trust_fiel"):
        Profile.read(tmp_path / "profile")
