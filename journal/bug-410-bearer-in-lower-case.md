# Bug 410: a key after "bearer" in lower case was ignored

A tester of suspected bugs sent `Authorization: bearer KEY`. The transaction ran, and the anonymous team paid. HTTP's schemes have no case, and `identity.Key` took only `Bearer`.

It now takes any case, and any number of spaces. `TestTheSchemeOfAKeyHasNoCase`, in `gateway/identity`, fails without that. A client that has sent a wrong key in this way now gets HTTP 401.
