package client

import (
	"context"
	"net/http"
	"net/url"
)

// FollowerMark is the body of PUT and DELETE /v1/followers/{id}, and of the replies of that route.
type FollowerMark struct {
	// Mark says which files a follower has seen. It is opaque to the server.
	Mark string `json:"mark"`
	// Previous is the mark that a PUT replaces, or empty for a follower's first mark.
	Previous string `json:"previous,omitempty"`
}

// GetFollowerMark returns "" if the follower has no mark.
func (c *Client) GetFollowerMark(ctx context.Context, followerID string) (string, error) {
	var stored FollowerMark
	err := c.call(ctx, http.MethodGet, getFollowerPath(followerID), nil, &stored)
	return stored.Mark, err
}

// CreateFollowerMark stores mark unless the follower has one, and returns the stored mark.
func (c *Client) CreateFollowerMark(ctx context.Context, followerID, mark string) (string, error) {
	return c.ReplaceFollowerMark(ctx, followerID, "", mark)
}

// ReplaceFollowerMark stores mark if the follower's mark equals previous, and returns the stored mark.
func (c *Client) ReplaceFollowerMark(ctx context.Context, followerID, previous, mark string) (string, error) {
	var stored FollowerMark
	err := c.call(ctx, http.MethodPut, getFollowerPath(followerID), FollowerMark{Mark: mark, Previous: previous}, &stored)
	return stored.Mark, err
}

// DeleteFollowerMark deletes the follower's mark if it equals mark.
func (c *Client) DeleteFollowerMark(ctx context.Context, followerID, mark string) error {
	return c.call(ctx, http.MethodDelete, getFollowerPath(followerID), FollowerMark{Mark: mark}, nil)
}

func getFollowerPath(followerID string) string { return "/v1/followers/" + url.PathEscape(followerID) }
