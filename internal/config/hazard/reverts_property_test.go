package hazard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
)

func listOrder(version *config.Config) (names []string) {
	for _, spec := range version.Policies.Specs() {
		names = append(names, spec.Name)
	}
	return names[:len(names)-1]
}

// drawPolicyEdit returns what 'policy set', 'delete', 'add', 'add --before' or 'move' would submit.
func drawPolicyEdit(random *rand.Rand, order []string, newName string) string {
	name, successor := order[random.IntN(len(order))], order[random.IntN(len(order))]
	formatMove := func(moved string) string {
		others := slices.DeleteFunc(slices.Clone(order), func(other string) bool { return other == moved })
		return "order " + strings.Join(slices.Insert(others, max(slices.Index(others, successor), 0), moved), " ")
	}
	return []string{
		fmt.Sprintf("update policy %s priority=%d", name, random.IntN(2)), "delete policy " + name,
		"create policy " + newName, "create policy " + newName + "; " + formatMove(newName), formatMove(name),
	}[random.IntN(5)]
}

func TestUnconfirmedEditsThatPassTheReviewRevertWhollyInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	base := configtest.ApplyText(t, newOrderedConfig(t), "create policy d; create policy e; create policy f")
	for range 300 {
		current, steps := base, []string{}
		for index := range 5 {
			text := "unconfirmed " + drawPolicyEdit(random, listOrder(current), fmt.Sprint("new", index))
			edit := parseEdit(t, text)
			next, err := current.ApplyUnverified(edit)
			if err == nil {
				_, err = hazard.Review(current, next, edit)
			}
			if err == nil {
				current, steps = next, append(steps, text)
			}
		}
		for waiting := current.UnconfirmedEdits(); len(waiting) > 0; waiting = current.UnconfirmedEdits() {
			expiry := config.NewExpiry(waiting[random.IntN(len(waiting))].Version)
			next, err := current.Apply(expiry)
			if err != nil {
				t.Fatal(err)
			}
			current, steps = next, append(steps, string(expiry.ID))
		}
		if difference := config.DiffPolicies(base.Policies, current.Policies); len(difference) > 0 {
			t.Fatalf("%q from version %d leave the changes %v, expected none", steps, base.Version, difference)
		}
	}
}
