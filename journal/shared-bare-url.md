# Two old `publish` folders at one URL

Folders of release 202b94c and earlier are served at `--url` itself. Two of them that share a key and that URL answer each other's index (`publish/old-folders-share-a-url`). Newer folders give each index a path of its own.

We found no fix that harms nobody.

- *Answer only the right index.* A poll carries nothing that names the index.
- *Move an old folder to a path of its own, and stop answering at the URL.* Such a folder need not list all indexes that poll it, and a proxy in front of it need not pass other paths. Those indexes would lose the provider, and may hide or delete it.

The cure is a URL for each folder.
