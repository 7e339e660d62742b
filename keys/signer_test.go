package keys

import "testing"

func TestADerivedSecretDependsOnTheKeyAndThePurposeAlone(t *testing.T) {
	derive := func(seed byte, purpose string) [32]byte {
		secret, err := DeriveSecret(FromSeed([32]byte{seed}), []byte(purpose))
		if err != nil {
			t.Fatal(err)
		}
		return secret
	}
	if secret := derive(1, "text"); secret != derive(1, "text") || secret == derive(2, "text") || secret == derive(1, "other") {
		t.Error("it does not")
	}
}
