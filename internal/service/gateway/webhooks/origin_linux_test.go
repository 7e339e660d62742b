package webhooks

import "testing"

func TestACursorFollowsItsReceiverInAContainerWithANewName(t *testing.T) {
	s := &sender{Options: Options{Dir: t.TempDir()}, Webhook: Webhook{URL: "https://a", Secrets: []string{"1"}}}
	s.applySettings()
	saved := s.origin
	saved.Place, s.URL = "under the former name", "https://b"
	if !saved.sameReceiver(s.present()) {
		t.Error("the cursor is lost in the very same folder")
	}
	if saved.Mount = "under another kernel"; saved.sameReceiver(s.present()) {
		t.Error("a cursor from another machine is taken")
	}
}
