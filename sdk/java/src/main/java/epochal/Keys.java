package epochal;

import epochal.codec.Bytes;
import epochal.core.Failures;
import epochal.core.Make;
import epochal.core.Message;
import epochal.core.Method;
import epochal.core.NativeObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Opens a key wherever the command keeps one, as {@code docs/operate/keys.md} describes. If a passphrase or a PIN
 * is needed and is null, it is the first line of the file that {@code EPOCHAL_PASSPHRASE_FILE} names.
 */
public final class Keys {
    private static final String MODULE_SCHEME = "pkcs11:";

    private record ModuleKey(NativeObject key, Bytes publicKey) implements SigningKey {
        @Override
        public byte[] sign(byte[] message) {
            return key.call(Method.Key.SIGN.with().counted(message)).rest();
        }
    }

    private Keys() {}

    /** Opens a key file, which may be encrypted, or the key that a {@code pkcs11:} URI names in a hardware module. */
    public static SigningKey open(String location, String secret) throws IOException {
        if (!location.regionMatches(true, 0, MODULE_SCHEME, 0, MODULE_SCHEME.length())) {
            return readFile(Path.of(location), secret);
        }
        NativeObject key = unlock(Make.MODULE_KEY.with().text(location), secret);
        return new ModuleKey(key, key.call(Method.Key.PUBLIC.with()).hash());
    }

    /** Does the same for a file. As by the command, one that is not encrypted is refused if others can read it. */
    public static SecretKey readFile(Path file, String passphrase) throws IOException {
        return new SecretKey(unlock(Make.KEY_FILE.with().path(file), passphrase));
    }

    private static NativeObject unlock(Message make, String secret) throws IOException {
        return Failures.withFiles(() -> NativeObject.of(make.option(Optional.ofNullable(secret), Message::text)));
    }
}
