# T50. A validator that has seen a rival checkpoint cannot return (open)

Journal 1521 has the history and the cause: a wary validator hears no strangers, and the peers that it knows have been replaced. Its expected failure is in `rival_checkpoints/`.

**Design, not built.** Let it hear strangers, but only to collect signed statements, and let no timer end its wariness. At each close, every node signs the new checkpoint with its node key, and a replaced node key signs its successor. Any peer can pass those on.
Retired voting keys cannot forge them, so statements from a quorum of the committee that it last trusted are as good as the hearing that it missed. It then goes on from close to close.
The risk is that a stored statement is not fresh, so retired node keys become worth stealing. They must count only within the trusting period, and the model of trust needs such a thief first.
