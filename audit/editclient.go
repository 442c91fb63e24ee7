package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/goccy/go-yaml"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

const (
	editLabel = "audit"
	// contendedPolicy is changed by every edit.
	contendedPolicy = "payment"
	// concurrentEditCount edits begin together.
	concurrentEditCount = 3
	editCallTimeout     = 8 * time.Second
	maxEditAttempts     = 3
	// Edits draw the SLA latency from this range. No critical policy starts with a higher one.
	minSLALatency, maxSLALatency = 60 * time.Millisecond, 260 * time.Millisecond

	outcomeAcknowledged = pathmeshv1.EditOutcome_EDIT_OUTCOME_ACKNOWLEDGED
	outcomeRefused      = pathmeshv1.EditOutcome_EDIT_OUTCOME_REFUSED
	outcomeUnknown      = pathmeshv1.EditOutcome_EDIT_OUTCOME_UNKNOWN
)

// editClient submits edits as an operator does. Its methods must not be called concurrently.
type editClient struct {
	lab      *lab
	operator *client.Operator
	random   *rand.Rand
	record   *record
}

// run submits concurrent edits through random gateways until the load ends.
func (c *editClient) run(editsPerSecond float64) {
	var calls sync.WaitGroup
	editInterval := time.Duration(concurrentEditCount / editsPerSecond * float64(time.Second))
	for sleep(c.lab.ctx, editInterval) && readClock() < c.record.Load.End {
		for range concurrentEditCount {
			e, request := c.addEdit()
			gateways := c.random.Perm(len(c.record.Sites))[:maxEditAttempts]
			calls.Go(func() { _ = c.submitEdit(e, request, gateways) }) // e.Attempts has the outcomes.
		}
	}
	calls.Wait()
}

// addEdit records a new edit. Outside the fault phase it changes only labels, so that it moves no flow.
func (c *editClient) addEdit() (*edit, *pathmeshv1.PlanEditRequest) {
	number := len(c.record.Edits)
	e := &edit{ID: fmt.Sprint("audit-", number), Policies: []string{contendedPolicy, fmt.Sprint("filler-", 1+number%fillerPolicyCount)}}
	c.record.Edits = append(c.record.Edits, e)
	var operations []*pathmeshv1.Operation
	for _, name := range e.Policies {
		changes := []*pathmeshv1.FieldChange{{Field: "labels." + editLabel, Value: &e.ID}}
		if c.record.FaultPhase.includes(readClock()) {
			latency := minSLALatency + time.Duration(c.random.Int64N((maxSLALatency-minSLALatency).Milliseconds()))*time.Millisecond
			changes = append(changes, &pathmeshv1.FieldChange{Field: "sla.latency", Value: new(latency.String())})
		}
		operations = append(operations, &pathmeshv1.Operation{Action: "update", Kind: "policy", Name: name, Changes: changes})
	}
	return e, c.newRequest(e.ID, operations...)
}

func (c *editClient) newRequest(id string, operations ...*pathmeshv1.Operation) *pathmeshv1.PlanEditRequest {
	change := &pathmeshv1.PlanEditRequest_OperationList{OperationList: &pathmeshv1.OperationList{Operations: operations}}
	return &pathmeshv1.PlanEditRequest{Id: id, OperatorPublicKey: c.operator.PublicKey(), Change: change}
}

// submitEdit tries gateways in order while the outcome is unknown. It returns nil if the edit was acknowledged.
func (c *editClient) submitEdit(e *edit, request *pathmeshv1.PlanEditRequest, gateways []int) error {
	ctx, cancel := context.WithTimeout(c.lab.ctx, editCallTimeout)
	defer cancel()
	plan, err := c.lab.clients[gateways[0]].Config.PlanEdit(ctx, request)
	if err != nil {
		return err
	}
	submission, err := c.operator.SignPlan(request, plan)
	if err != nil {
		return err
	}
	for _, via := range gateways {
		ctx, cancel := context.WithTimeout(c.lab.ctx, editCallTimeout)
		start := readClock()
		response, err := c.lab.clients[via].Config.SubmitEdit(ctx, submission)
		cancel()
		c.lab.clients[via].Close()
		result := response.GetResult()
		if err != nil {
			result = &pathmeshv1.EditResult{Outcome: outcomeUnknown}
		}
		e.Attempts = append(e.Attempts, editAttempt{
			Via: via, Call: interval{start, readClock()}, Outcome: result.Outcome, Version: result.Version,
		})
		switch result.Outcome {
		case outcomeAcknowledged:
			return nil
		case outcomeRefused:
			return fmt.Errorf("edit %s was refused: %s", e.ID, result.Reason)
		}
		submission.Retry = true
	}
	return fmt.Errorf("the outcome of edit %s is unknown", e.ID)
}

// recordFinalConfig commits one more edit through the last site, and reads the history and the labels there.
func (c *editClient) recordFinalConfig() {
	via := len(c.record.Sites) - 1
	pollUntil(c.lab.ctx, recoveryTimeout, func() bool {
		c.record.Final = finalConfig{History: map[uint64]string{}, Labels: map[string]string{}}
		e, request := c.addEdit()
		err := c.submitEdit(e, request, []int{via})
		if err == nil {
			c.record.Final.Version = e.Attempts[0].Version
			err = errors.Join(c.readHistory(c.lab.clients[via]), c.readLabels(c.lab.clients[via]))
		}
		if err != nil {
			c.record.Final.Error = err.Error()
		}
		return err == nil
	})
}

func (c *editClient) readHistory(gateway *client.Client) error {
	for lastVersion := c.record.Final.Version; lastVersion > 1; {
		page, err := gateway.Config.ListHistory(c.lab.ctx, &pathmeshv1.ListHistoryRequest{LastVersion: lastVersion})
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		for _, entry := range page.Entries {
			c.record.Final.History[entry.Version], lastVersion = entry.Id, entry.Version-1
		}
	}
	return nil
}

func (c *editClient) readLabels(gateway *client.Client) (err error) {
	var response *pathmeshv1.GetPoliciesResponse
	pollUntil(c.lab.ctx, editCallTimeout, func() bool {
		response, err = gateway.Config.GetPolicies(c.lab.ctx, &pathmeshv1.GetPoliciesRequest{Version: c.record.Final.Version})
		return err == nil
	})
	if err != nil {
		return err
	}
	var file struct {
		Policies []struct {
			Name   string
			Labels map[string]string
		}
	}
	err = yaml.Unmarshal([]byte(response.PolicyFile), &file)
	for _, policy := range file.Policies {
		c.record.Final.Labels[policy.Name] = policy.Labels[editLabel]
	}
	return err
}
